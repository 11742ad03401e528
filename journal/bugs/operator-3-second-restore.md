# A second restore of one backup paid twice

**Found by** an independent test of the operator's tools.

**How it showed.** The first restored lab paid the backup's pending credit and was lost. The same command then made that credit payable again, and
could select the same step numbers.

**Cause.** The outdated log in the origin counted as complete, and nothing recorded its successor.

**Fix.** The origin covers no payouts. Each restore also leaves `restore-STEP.json` beside the backup and each copy of the log. A later restore starts
above that lab's steps, and refuses a `--log` that lacks it unless `--yes` confirms. Following the record to the successor's log was rejected, since
that lab may have been a drill.

**Cost.** A restore writes a small file into the backup, and says so if it cannot.

**Test.** `test_second_restore_needs_the_log_of_the_first` in `tests/ledger/test_restored_payouts.py`.
