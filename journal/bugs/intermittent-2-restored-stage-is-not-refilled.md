# A restored lab does not refill a stage during its rollback

**Found by** repeated runs of the operator's journey test under load, of which one in six failed.

**How it showed.** The backup had the log of step 7 and the weights of step 6. Six new workers were placed four and two, and none moved within 90 s.

**Cause.** Probably this: a replica within two steps of the log that accepts no work is `idle`, not `syncing`. `include_syncing_replicas` therefore skips it, and a stage without a working replica gives none away.

**Fix.** Open. Counting every replica that lacks the latest step is untried.

**Test.** An expected failure in `tests/known_bugs/test_restored_placement.py`.
