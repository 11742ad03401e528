# `check` of a long run missed damage to old records

**Found by** the review of the checker's limits.

**How it showed.** After one `check`, a stage record that was damaged on disk went unreported until `--full`.

**Cause.** A resumed examination verified the earlier entries, but not the records that they name.

**Fix.** It verifies their hashes too, and starts again if one has changed.

`check` also reports credit that a deposed supervisor's result voided (history-5). `test_credit_that_a_deposed_supervisor_has_voided` shows that on a synthetic run; no real run of 0.4.0 was checked.

**What remains.** Beyond 250,000 updates it still compares sums. [Void credit](K52-check-trusts-causes.md) has its own entry.

**Cost.** Each `check` of a long run reads all stage records. This is not measured.

**Test.** `test_record_that_was_damaged_after_a_check_is_found_by_the_next` in `tests/testbed/test_checker_long_runs.py`.
