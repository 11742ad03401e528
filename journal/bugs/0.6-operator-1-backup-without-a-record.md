# A backup that could not read a stage record replaced a good one

**Found by** an independent test of the operator's tools (operator-1).

**How it showed.** One stage record had a flipped bit in the lab's store, or the bucket answered 503 for it. The backup exited 0 with a warning, and deleted the previous
manifest. Its restore failed with "the store lacks records/...".

**Cause.** Only the latest step's weights were tested before the manifest, although a restore replays the whole log. Two failed reads of any kind counted as damage.

**Fix.** `verify_store` must find every entry and record intact before the manifest is written. It takes a lost one from the source or the archive. A coordinator that is
asked for a lost record or entry answers from its archive, and puts it back into the store. A 503 is repeated, and then fails the backup.

**Cost.** [The design of the verification](../backup-verification.md) has the times.

**Test.** `test_backup_that_exits_0_restores_despite_any_one_fault` in `tests/cli/test_backup_faults.py`, and `tests/store/test_gateway.py`.
