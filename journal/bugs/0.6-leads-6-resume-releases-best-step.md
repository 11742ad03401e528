# After `admin resume` accepted a divergence, retention deleted the best model (leads-6)

**Found by** an independent test of the design review's leads.

**How it showed.** 36 steps after the resume, the loss was 29.9, and the best step, with 2.62, could neither be exported nor be the target of a rollback.

**Cause.** Accepting a divergence moves `baseline_step`, from which retention searched for the best step.

**Fix, cost and test.** Those of [store-2](0.6-store-2-best-step-released.md).
