# t-operator-7: `admin update` ignored a changed store

**Found by** a second independent test of the operator's tools.

**How it showed.** A run file with a new `[lab] store` exited 0, and the run stayed in its directories.

**Cause.** The comparison of `[lab]` omitted that key.

**Fix.** It is refused like a changed address, with the command that moves a lab.

**Cost.** None.

**Test.** `test_update_refuses_another_store` in `tests/cli/test_restore_proof.py`.
