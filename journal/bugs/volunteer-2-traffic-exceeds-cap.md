# Real traffic exceeded `--monthly-traffic-gb` by 20 to 37%

**Found by** an independent test of the volunteer's caps.

**How it showed.** At `--upload-mbps 1`, the worker's interface carried 12.3 MB for a cap of 10 MB.

**Cause.** The count was the message bodies times 1.08. It omitted handshakes, probes and the subflows' acknowledgements, each of which is a packet of its own.

**Fix.** `WireCounter` counts each read and write of a socket, with its packets' headers and TCP's acknowledgements. The interface then carried 98% of the cap at 1 Mbps, and 96% at 20 Mbps.

Probes and acknowledgements also bypassed `--upload-mbps`. They are now charged to it, with an estimate of TCP's own acknowledgements, and an acknowledgement waits once they exceed half of the cap.
That slows the sender, and leaves the other half to heartbeats. On loopback at a cap of 1 Mbps, a download of 48 Mbps caused 0.72 Mbps of uncounted uploads. It now runs at 21 Mbps, with 0.17 Mbps inside the cap.

**What remains.** Retransmissions are not counted. `--upload-mbps` omits the headers of segments, and TCP's acknowledgements on connections without subflows.

**Cost.** One more call for each read and write. A cap limits downloads to about 20 times its rate.

**Tests.** `tests/transport/test_wire_bytes.py` and `tests/transport/test_upload_cap.py`.
