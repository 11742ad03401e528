# `doctor` and `status` hid that a worker behind NAT reached no relay

**Found by** an independent test of the clients and connectors.

**How it showed.** With the relay's port blocked, the worker showed `working` and made no hop in 75 s, and every check of `doctor` was `ok`.

**Cause.** `doctor` only asked whether the run has a relay. The worker refused work while no relay had answered, and did not say so.

**Fix.** `doctor` dials the relays, and fails if none accepts. The worker's state is `connecting`, with that reason.

**Cost.** Protocol: the run's offer names the relays.

**Test.** `tests/volunteer/test_network_finding.py`.
