# One foreign key in the bucket ended the leader at every start (leads-5)

**Found by** an independent test of the design review's leads.

**How it showed.** With a directory marker or `steps/000/notes.txt` in the bucket, each leader ended with a `ValueError`.

**Cause.** The parsers of step files, evidence, accusations and verdicts assumed that the lab had written every listed key.

**Fix.** Each returns `None` for another name. Such keys are neither read nor deleted.

**Cost.** None.

**Test.** `test_keys_of_other_programs_are_neither_parsed_nor_deleted` in `tests/replication/test_retention.py`.
