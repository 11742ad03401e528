# One connection without a certificate stopped all saves

**Found by** an independent test of the trust boundary.

**How it showed.** Small well-formed messages at 8 Mbps, on one anonymous connection to the coordinator, left 0 saved steps in 30 s instead of 27.

**Cause.** A connection ran a handler for every frame of every read. The limits counted only running asynchronous handlers, and nothing counted time.

**Fix.** `transport/input_scheduler.py` processes received bytes in turns of about 5 ms, and charges their duration to the peer: a node id, or without a certificate a network
address. Each peer and each class of peers has a token bucket, and input beyond it waits with its socket paused. The same accounts cover handshakes, subflows, the steps of
asynchronous handlers and a relay's circuits, so it replaces the pacer of handshakes. The same mistake was in more places:

- Each request with an unknown invite read the log. Concurrent requests now share one read.
- `Round.handle_aggregates` verified any number of signatures before it looked for duplicates.
- `Replica.serve_peer` charged the fetch budget after its read, so concurrent fetches all passed. A worker and a referee now serve one fetch of a worker at a time.
- A worker could make a relay send another any number of introductions, each of which costs a dial.
- One address could take a coordinator's file descriptors or evict all other handshakes, and could write a line to the log with each connection.

**Rejected.** Closing a connection after some rejections changes nothing for a sender that reconnects, or whose messages are valid. Charging CPU time would never limit a peer on a
machine that has only part of a core, so a turn is charged its wall time, up to its CPU time plus 50 ms.

**Cost.** A peer that needs more than a third of a worker's event loop is slowed. Each read costs two more clock calls and a queue operation. Under the flood, 24 steps were saved in 30 s.
A flood of packets or of TCP connection attempts is not covered.

**Tests.** `tests/transport/test_time_shares.py`, `tests/coordinator/test_coalesced_reads.py` and `tests/worker/test_concurrent_fetches.py`.
