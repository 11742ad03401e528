# Real traffic exceeded `--monthly-traffic-gb` by 20 to 37%

**Found by** an independent test of the volunteer's caps.

**How it showed.** At `--upload-mbps 1`, the worker's interface carried 12.3 MB for a cap of 10 MB.

**Cause.** The count was the message bodies times 1.08. It omitted handshakes, probes and the subflows' acknowledgements, each of which is a packet of its own.

**Fix.** `WireCounter` counts each read and write of a socket, with its packets' headers and TCP's acknowledgements. The interface then carried 98% of the cap at 1 Mbps, and 96% at 20 Mbps.

**What remains.** Retransmissions are not counted. Probes and acknowledgements still bypass `--upload-mbps`, by up to 0.3 Mbps in the finder's runs. Charging them to the uplink would let a
fast download use up a low cap and delay the worker's heartbeats, so that was not done.

**Cost.** One more call for each read and write.

**Tests.** `tests/transport/test_wire_bytes.py`, and for the rest `tests/known_bugs/test_trust_limits.py`.
