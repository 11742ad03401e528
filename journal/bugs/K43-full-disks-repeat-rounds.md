# Rounds that failed for full disks filled the other disks

**Found by** the independent check of 0.3.0.

**How it showed.** While too few replicas could write, each repeated round left one more update on the others' disks.

**Cause.** A stored update was deleted only with its segment, which needs saved steps.

**Fix.** A replica deletes an update when a later round of the same step replaces it, unless it has answered a challenge for it, since only then can a record name it. The
stage also gets spare replicas ([durability-11](durability-11-stuck-replica-counts-as-host.md)). Rounds still repeat, which is how the run notices free space. A start on
a full disk already worked for an admitted worker (`test_workers_that_start_on_full_disks_answer_their_audits`).

**Cost.** None.

**Test.** `test_failed_rounds_leave_one_update_on_each_disk` in `tests/testbed/test_stage_refills.py`.
