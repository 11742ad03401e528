# The warmup after a rollback caused a false pause

**Found by** an independent test of the operator's tools.

**How it showed.** A run paused at a loss that it had had before without a pause. In the reproduction, the loss fell from 1.60 to 1.18 in the warmup, and then returned to between 1.44 and 1.69. The threshold had become 1.68 instead of 2.10.

**Cause.** A low rate lowers the loss for as long as it lasts, and that minimum became the reference.

**Fix.** The run still pauses, as the manual promises, and the alert says that the best loss is from a warmup. `admin resume` accepts the rise.

**Withdrawn.** The first fix ignored up to 0.5 nats of the warmup's gain. A review showed that this weakened the promise: for 256 evaluations, a real divergence needed up to 0.5 nats more for a pause, and the losses do not show which kind a rise is.

**Rejected.** Omitting the warmup's losses. After a rollback to an early step, nothing would then watch the whole warmup.

**Cost.** Such a pause lasts until the operator resumes.

**Test.** `test_divergence_from_the_warmup_after_a_rollback_pauses_and_names_the_warmup` in `tests/coordinator/test_lifecycle.py`.
