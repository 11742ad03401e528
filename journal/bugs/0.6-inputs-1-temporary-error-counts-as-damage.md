# A copy took a temporary error of the bucket for damage

**Found by** an independent test of inputs and outside services (inputs-1).

**How it showed.** A bucket answered 503 for step 0's snapshots for 20 s. A restore with `--yes` exited 0 without them, and said nothing.

**Cause.** A wrong checksum, a 503 and a timeout all raised `UnavailableError`, and `copy_objects` skipped an object after two of them.

**Fix.** `DamagedObjectError` means that every copy answered and failed its checksum, and `AbsentObjectError` that the store proves an absence. Both pass through a
coordinator's gateway. Any other failure is repeated for 30 s, and then ends the command with its cause. `verify_store` returns every loss, which the commands print.

**Cost.** A copy to or from an unavailable store fails 30 s later. While a coordinator is down, an object that the others have damaged fails a backup, since the third
copy may be intact.

**Test.** `test_request_that_fails_for_a_while_is_repeated` and the fault `withhold` in `tests/cli/test_backup_faults.py`, and `tests/store/test_gateway.py`.
