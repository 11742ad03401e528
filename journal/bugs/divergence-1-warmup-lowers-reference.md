# The warmup after a rollback caused a false pause

**Found by** an independent test of the operator's tools.

**How it showed.** A run paused at a loss that it had had before without a pause. In the reproduction, the loss fell from 1.60 to 1.18 in the warmup, and then returned to between 1.44 and 1.69. The threshold had become 1.68 instead of 2.10.

**Cause.** A low rate lowers the loss for as long as it lasts, and that minimum became the reference.

**Fix.** In the reference, a loss of such a warmup counts as the best earlier loss, but at most 0.5 nats higher than it is. The sampling of checks still uses the true minimum.

**Rejected.** Omitting the warmup's losses. After a rollback to an early step, nothing would then watch the whole warmup.

**Cost.** For 256 evaluations, a divergence that only undoes the warmup's gain needs up to 0.5 nats more for a pause.

**Test.** `test_low_losses_of_the_warmup_after_a_rollback_are_no_reference` in `tests/coordinator/test_lifecycle.py`.
