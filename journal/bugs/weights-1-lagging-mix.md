# A lagging supervisor put the same tokens into the weights twice

**Found by** an independent test of the weights.

**How it showed.** After `admin update` of the mix while the first stage's supervisor could not apply the log, 504 pairs of stage and tokens were saved twice. `check`
passed.

**Cause.** A lease had only batch ids, which the supervisor mapped to tokens with its own, older mix.

**Fix.** A lease names the log's length before it, and the supervisor issues its batches only once it has those entries. Its next lease logs the highest id that it issued
at each length of its log, and `check` reports one that preceded its mix or shape. Logs of 0.4.0 lack that record, so `check` cannot find the fault in them.

**Cost.** A lagging supervisor issues no new batches. `BatchesLeased` has a new field with a default.

**Test.** `test_supervisor_issues_no_batch_of_a_mix_that_it_has_not_applied` and `test_check_finds_a_batch_that_was_issued_without_its_mix`.
