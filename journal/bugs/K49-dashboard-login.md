# The dashboard had no login

**Found by** the design review; it was a documented limit.

**How it showed.** With `--dashboard HOST:PORT`, whoever reached that address saw account names and credit.

**Cause.** The server had no authentication.

**Fix.** Beyond loopback, every page but `/metrics`, which names no account, needs HTTP Basic authentication. The password is derived from the run secret, so all coordinators have the same one and no
option is needed. Each writes it to `dashboard-password` in its directory.

**Cost.** A program that reads `status.json` beyond loopback must send the password. It travels in plain HTTP, so the network must still be private.

**Test.** `tests/dashboard/test_login.py`.
