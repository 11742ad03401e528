# A failed `join` left a cap that stopped the login service (r-clients-3)

**Found by** an independent review of the fixes for the clients.

**How it showed.** A member's `join --max-memory-gb 0.01` exited with 1, and so did the login service afterwards.

**Cause.** The lab accepted the start, so the cap was saved. Only the page and the installer compared it with the need of a stage.

**Fix.** A `join` that fails with a cap below that need restores the earlier caps, like one that the run refuses.

**Failed attempt.** Refusing the cap before the start left a member's open audits unanswered, which an existing test showed.

**What remains.** A `join` that is killed before that exit keeps the cap.

**Test.** `test_failed_join_keeps_no_cap_below_the_need_of_a_stage`.
