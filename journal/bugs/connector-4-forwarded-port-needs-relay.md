# A worker with a forwarded port did no work until a relay answered

**Found by** an independent test of the clients and connectors.

**How it showed.** `doctor` advised forwarding a port and then passed, but the worker made no hop in 20 steps.

**Cause.** Without a relay, a worker counted as dialable only if its local address was the observed one.

**Fix.** Until it is dialable, the worker asks its supervisor for the relay's probe, which dials the port and verifies the node's certificate.

**Cost.** One new message. While no relay answers, a supervisor dials each such worker every 20 s.

**Test.** `test_worker_behind_nat_accepts_no_work_before_a_relay_has_answered` in `tests/worker/test_contact_discovery.py`.
