# A versioned bucket keeps every released step (inputs-17, open)

**Found by** an independent test of the inputs.

**How it showed.** With versioning on SeaweedFS, the listing had 7.7 MB and the bucket 23.2 MB.

**Cause.** A deletion only adds a marker.

**Fix.** None in the code. obstore can neither list nor delete versions, nor read a bucket's lifecycle rules. Refusing every bucket that returns a version id would also refuse those whose rule expires old versions. The deployment guide now requires versioning to be off, or such a rule.

**Cost.** None.

**Test.** `tests/known_bugs/test_versioned_bucket.py`, an expected failure.
