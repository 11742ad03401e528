# A backup omitted absent evidence and release builds without a warning

**Found by** an independent review of the fixes of backups, from reading the code.

**Symptom.** If the store had lost a flag's evidence or a release's build, or only its part 0, `admin backup` and `admin restore` reported no loss.

**Cause.** `verify_store` derived the expected steps from the log, but the expected files from the listing.

**Fix.** It also expects the evidence of each flag that retention keeps, unless the log has released it, and the builds of the latest release index. A backup warns of each absent one. A restore from the lab's store takes it from the backup, or else names it.

**Cost.** One listing and one read of the index.

**Tests.** In `tests/cli/test_backup_faults.py`: `test_backup_names_absent_evidence_unless_the_log_has_released_it` and `test_backup_names_the_absent_builds_of_the_latest_release`.

**The second half.** Nothing named a release index or an evidence file's separate weights, so their complete absence was not detected. A lost index of a withdrawal would have served the withdrawn build again.
A publication now puts an empty marker after its index, and `verify_store` expects the index of each marker. It expects the separate weights of each kept flag whose steps the store cannot rebuild.
Inferring a lost index from builds that none names was rejected: a withdrawal has no builds of its own, and an interrupted publication leaves some. The cost is one object for each release, and two listings.
The tests are `test_backup_names_an_absent_release_index_unless_it_has_a_copy` and `test_backup_names_the_absent_weights_of_evidence`.
