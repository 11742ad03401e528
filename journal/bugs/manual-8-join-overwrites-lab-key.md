# `join --directory` with a directory of the lab overwrote its private key

**Found by** an independent test that followed the manual.

**How it showed.** `join --directory lab/admin` replaced `node.key` and `node.pem`, and the operator's commands then failed.

**Cause.** Any directory without `identity.json` counted as new.

**Fix.** `join`, `doctor` and `volunteer install` refuse a directory that has a key or an authority's certificate but no identity, before they write anything.

**Cost.** None.

**Test.** `test_worker_refuses_a_directory_of_the_lab` in `tests/cli/test_key_ownership.py`.
