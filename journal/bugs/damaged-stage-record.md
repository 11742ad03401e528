# One damaged stage record ended a coordinator or a referee

**Found by** a review of the code for root causes.

**How it showed.** The process exited with "the archive lacks stage record", also after each restart.

**Cause.** A failed read raised `UserError`, and nothing fetched the record again.

**Fix.** The archive notes the digest and fails only that read. A background task, or the start before its replay, fetches the record from another archive.

**Cost.** None.

**Test.** `test_damaged_archive_is_repaired_before_its_replay` and `test_record_that_is_damaged_later_fails_one_read_and_is_fetched_again`.
