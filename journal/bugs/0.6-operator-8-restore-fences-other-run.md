# operator-8: a restore fenced, or continued, the run in a sibling directory

**Found by** an independent test of the operator's tools.

**How it showed.** Run A's directory had no store. Its restore fenced run B in `./lab`, and with A's directory as the source it restored B's log.

**Cause.** Any directory without a store was taken for an admin directory, and its parent was searched. The stores that were found there inherited A's certificate.

**Fix.** Only an admin directory leads to its parent, and each store directory must have that lab's certificate beside it. The records of another run's store are no longer followed.

**Cost.** None.

**Test.** `test_lab_of_another_run_in_a_sibling_directory_is_not_touched` in `tests/cli/test_restore_proof.py`.
