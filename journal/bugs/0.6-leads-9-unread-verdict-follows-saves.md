# leads-9: steps were saved while a stored verdict was unreadable

**Found by** a design review (its defect 14), and reproduced by an independent test.

**How it showed.** The bucket answered 503 to reads of a verdict after a referee's restart. 30 to 49 steps were saved before the flag, and `check` reported nothing.

**Cause.** The referee skipped a verdict that it could not read, and nobody else knew of it.

**Fix.** That of leads-12. The leader saves no step until it has read each verdict that the log lacks, or the store has proven it damaged. `status` gives the error meanwhile.

**Cost.** Saving waits for as long as such a read fails.

**Test.** `test_no_step_is_saved_while_a_stored_verdict_is_unreadable` in `tests/testbed/test_save_after_verdict.py`.
