# The portal served a damaged build for good

**Found by** an independent test of the clients (clients-14).

**How it showed.** After one flipped bit, nobody could install, and a restart or another `admin release` did not help.

**Cause.** The portal tested only that a file exists, and only for a new index.

**Fix.** At its start, for each new index and once a minute, it fetches the index and hashes each build. It logs and replaces a damaged copy, and serves a new one only if its hash is right.

**Cost.** It hashes about 50 MB for each platform every minute, in a thread.

**Tests.** `tests/portal/test_release_mirror.py`. `test_launch.py` had relied on the bug to give a worker an altered build; its portal now skips the check.

**What remains.** While the lab is down, a damaged copy stays. Installers and workers refuse it.
