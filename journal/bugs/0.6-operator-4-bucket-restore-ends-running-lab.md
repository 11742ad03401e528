# operator-4: a restore from the bucket ended the running lab without `--yes`

**Found by** an independent test of the operator's tools.

**How it showed.** A rehearsal with the bucket as its source fenced the training lab, and promised that the workers would rejoin at addresses that had changed.

**Cause.** A bucket had neither the lab's addresses nor its certificate, and unknown addresses counted as a stopped lab and as kept addresses.

**Fix.** A coordinator puts its description and its authority's certificate into its bucket, under `labs/`. A bucket without them proves nothing by itself: the restore asks for `--yes`, and promises no rejoin. The description also shows that a bucket is a copy.

**Cost.** One read at each start of a coordinator, and one object for each lab.

**Test.** `test_bucket_names_its_lab`, `test_bucket_of_an_earlier_release_proves_nothing_by_itself`, `test_copy_of_a_bucket_leads_to_the_bucket_that_the_lab_uses` in `tests/cli/test_restore_proof.py`.
