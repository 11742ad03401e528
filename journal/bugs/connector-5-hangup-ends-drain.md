# Closing the terminal killed a worker, even during its drain

**Found by** an independent test of the clients and connectors.

**How it showed.** A terminal that closed just after SIGTERM, as at a shutdown, ended `join` with an audit open. At the following finish, all 38 credits became void.

**Cause.** SIGHUP had no handler.

**Fix.** SIGHUP requests a drain, unless it is ignored as under `nohup`. It does not count as the second signal that kills. The last progress lines tolerate a closed terminal.

**Cost.** A worker outlives its terminal by the length of a drain.

**Test.** `tests/volunteer/test_hangup.py`.
