# A replica whose snapshot was deleted still counted as a holder

**Found by** an independent test that followed earlier leads.

**How it showed.** A running replica lost its snapshot files, and proved four more steps from memory. After a crash of all workers, its disk rebuilt none of them.

**Cause.** A replica stored only each update, and answered challenges from weights that it had opened earlier.

**Fix.** Before it reports a step, and every 5 s, a replica or referee verifies the files from its snapshot up to its step (`StageFollower.verify_files`). If one is
missing or damaged, it writes a snapshot from the open weights, or downloads the step. A write also recreates a deleted directory.

**Cost.** Files of up to 8 MiB are hashed at each check. A larger one is hashed once, and again after its size, inode or times change. Not measured separately.

**Test.** `test_replica_with_damaged_files_rebuilds_each_step_that_names_it` and `test_damaged_files_are_replaced_during_a_pause` in
`tests/testbed/test_holder_departures.py`.
