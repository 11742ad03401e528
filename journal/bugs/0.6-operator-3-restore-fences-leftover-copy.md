# operator-3: a restore fenced a leftover copy, and reported the lab as fenced

**Found by** an independent test of the operator's tools.

**How it showed.** The output of an earlier restore was copied to its machine. A later restore put its marker into the leftover, and the real lab saved steps 7 to 9 beside the new one.

**Cause.** Any complete directory with the run's first entry counted as the lab's store.

**Fix.** A directory counts only if a coordinator has run on those very files, and a store only if it has every entry of the backup. That also covers the directories that `admin upgrade` leaves behind. See [the design](../restore-needs-proof.md).

**Cost.** A restore of a lab that has never started, or that only an earlier release has run and that is stopped, needs `--yes` and gets a new run id. It keeps every entry.

**Test.** `test_output_of_a_restore_on_which_no_lab_has_run_is_not_the_current_store`, `test_store_that_is_older_than_the_backup_proves_no_fence` in `tests/cli/test_restore_proof.py`.
