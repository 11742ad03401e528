# r-store-5: one flipped bit in the manifest made a backup unrestorable

**Found by** an independent review of the fixes of backups.

**Symptom.** `admin restore` failed with "the store has no intact copy of backups/...", although the log and the weights were intact. Only another backup from the lab repaired it. A backup of that backup failed likewise.

**Cause.** `fetch_manifest` required the object, although nearly all of its content has a second copy.

**Fix.** `fetch_manifest` rebuilds a damaged manifest, for every command that reads one. The key has the entry count, so the entries of an interrupted backup stay excluded. A directory has the files beside its store. A bucket has the description and the authority's certificate in `labs/` (r-last-1). An unavailable manifest is still an error. A second copy of the manifest would not have helped existing backups.

**Twin.** A damaged record of an earlier lossy restore, in `successors/`, also made its backup unrestorable. Its key still proves that the later lab exists, so the restore now asks for consent to the loss (`test_backup_with_a_damaged_record_of_an_earlier_restore_is_restored`). In a lab's store, that record bounds the log, and stays required.

**Cost.** None for an intact backup.

**Tests.** In `tests/cli/test_backup_faults.py`: `test_backup_whose_manifest_is_damaged_is_restored_up_to_that_manifest` and `test_directory_whose_manifest_is_damaged_still_leads_to_its_lab`.

**Remains.** A bucket has no second copy of the lab's directory name, or of the dates that were exported while no leader ran. The command says so. Without the former, a restore finds the lab's store only if that is a bucket, and otherwise asks for consent to the loss.
