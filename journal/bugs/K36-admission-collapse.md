# Admission collapsed when a coordinator could not keep up with its dials

**Found by** a run of 10,008 workers, and reproduced on one machine by an independent load test.

**How it showed.** With a quarter of a core for the coordinator, 471 to 622 of 720 workers were admitted before the first exited with "not admitted in 120 s".

**Cause.** uvloop accepts one socket in each iteration of the event loop, and handshakes were answered in order of arrival. A busy coordinator thus served the connections that were about to time out.
Each connection also cost time in proportion to all others, in `_count_sockets` and `accept_subflow`, and so did each tick in `count_hosts`.

**Fix.** The endpoint drains the kernel's queue. It finishes the handshakes that it has begun, and then answers the newest. The three scans are a comparison, a lookup and an early exit.
A joining worker retries until it is admitted or refused.

**Result.** All 720 were admitted in two runs, after 151 s and 70 s. The count still stood for up to 30 s while the admitted workers' heartbeats took the coordinator's quarter of a core.
The run of 10,008 workers was not repeated.

**Cost.** `join` waits without a limit for a lab that does not answer, and shows why.

**Tests.** `tests/transport/test_connection_setup.py`.
