# inputs-1: with `--yes`, a restore dropped objects without a word

**Found by** an independent test of outside services.

**How it showed.** The backup's bucket answered 503 for step 0. The restore exited 0 without that step.

**Cause.** Two failed reads counted as damage, and damage was reported only without `--yes`, which confirmed everything.

**Fix.** The copy repeats a failed request, and then fails; only a wrong checksum is damage. The report always lists what the new lab lacks. `--yes` confirms only what the command has shown without it, which the staging directory records. Given at once, it confirms no loss that a failed request causes.

**Cost.** A restore whose old bucket does not answer must run once without `--yes`. A refusal leaves one small file in the hidden staging directory.

**Test.** `test_object_of_a_backup_is_left_out_only_if_damaged_and_with_a_report`, `test_yes_confirms_no_loss_that_a_failed_request_causes`, `test_yes_confirms_no_loss_that_was_not_shown`, `test_yes_confirms_no_greater_loss_than_was_shown` in `tests/cli/test_restore_proof.py`.
