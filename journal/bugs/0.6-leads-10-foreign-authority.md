# leads-10: a restore from the bucket accepted another run's authority

**Found by** an independent test of the leads of other reports.

**How it showed.** The restore fenced the lab and promised that the workers would rejoin. None could.

**Cause.** A source without a certificate accepted any authority.

**Fix.** The bucket has the certificate (operator-4), and an authority must share a certificate of its chain with a lab of the run. If there is none to compare, the restore says so, needs `--yes`, and promises nothing.

**Cost.** None.

**Test.** `test_bucket_names_its_lab`, `test_bucket_of_an_earlier_release_proves_nothing_by_itself` in `tests/cli/test_restore_proof.py`.
