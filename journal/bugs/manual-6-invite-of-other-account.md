# `join` credited the directory's previous account instead of the invite's

**Found by** an independent test that followed the manual.

**How it showed.** A directory that had joined with Ada's invite ran `join` with Bob's. All credit went to Ada. A trusted invite's `--account` and `--host-id` were ignored likewise.

**Cause.** An admitted directory never sent its invite again.

**Fix.** `identity.json` records a hash of the latest accepted `JoinRequest`. When the invite or the options differ, the worker sends the request again, and the leader refuses another account or
host id with the advice to use an empty directory. The directory is not given a new key, because the old one may have open audits. `--stage` only chooses the first stage, as before.

**Cost.** Format: a field of `identity.json`. The first start after the upgrade, or with another invite, needs the leader.

**Tests.** The two `test_used_directory_...` in `tests/cli/test_key_ownership.py`.
