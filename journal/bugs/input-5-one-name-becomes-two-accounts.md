# One decomposed name becomes two accounts

**Found by** an independent test of the clients and connectors.

**How it showed.** `invite revoke --account` exited 0, but left an imported invite of the same name active.

**Cause.** Only `invite import` normalizes names to NFC.

**Fix.** Open. A draft that matched names up to Unicode equivalence passed the original case. It is not merged, since it had neither a full test run nor an independent test.

**Test.** None.

**In 0.6.0.** Fixed by [account-names](../account-names.md); tested in `tests/runlog/test_account_names.py`.
