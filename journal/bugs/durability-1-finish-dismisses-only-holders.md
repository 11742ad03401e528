# `admin finish` dismissed the only holders of the final model

**Found by** an independent test of durability.

**How it showed.** The referee lost its disk during a pause. `admin finish` succeeded within seconds, all workers exited, and `export` and `admin backup` failed.

**Cause.** An old `HeldoutMeasured` entry counted as proof that a referee had the step.

**Fix.** The leader appends `RunFinished` only within a second of a referee's confirmation for every stage. The referee hashes each file of the step for it, and fetches a
damaged one again. A second pass over all stages checks that no file changed while the others were hashed.

**Cost.** One hash of the last step at the finish; not measured at `20b`. A finish now waits for a referee that is down, until `--force`.

**Test.** `test_finish_waits_for_a_referee_that_lost_its_disk_after_the_last_evaluation` and `test_finish_replaces_a_damaged_file_of_the_last_step` in
`tests/testbed/test_referee_copies.py`.
