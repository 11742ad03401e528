# A worker listened only on IPv4

**Found by** an independent test of the clients and connectors.

**How it showed.** With a lab at IPv6 addresses and no relay, six workers showed `working` and step 1 was never saved.

**Cause.** The default of `--listen-host`, described as all interfaces, was `0.0.0.0`.

**Fix.** `join` and `doctor` listen on both families, with one port. An installed worker keeps its stored option until `volunteer install` is repeated.

**Cost.** One more socket.

**Test.** `tests/volunteer/test_listen_host.py`.
