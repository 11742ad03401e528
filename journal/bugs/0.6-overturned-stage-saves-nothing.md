# After the flags of a whole stage were overturned, no step was saved

**Found by** a review of the fix of pay-7, in the simulator. 0.6.0 had it too.

**How it showed.** All replicas of a stage were flagged after the same step, as a faulty referee can cause, and the operator overturned the flags. The workers returned, and the run saved nothing until a rollback.

**Cause.** Admission refuses what depends on an overturned node's passes up to its flag's step. New passes had that version too, only a step raises it, and the leader saved no step without work.

**Fix.** The leader saves a step without work while such passes can be fresh, if a stage has an overturned replica and no other at work. That is at most `max_staleness` + 1 steps after the flag. `check` accepts an empty step only in that range.

| Option | Why not |
|---|---|
| An automatic rollback to the latest step | It discards the optimizer state of every stage, and repeats the warmup |
| Admit batches that were leased after the overturn | Refused updates fill each replica's limit first, and only a step resolves them (by reading) |
| Only one empty step | Microbatches of the old version are still in flight, and can fill the limits again (by reading) |

**Cost.** Those steps count towards `total_steps`. The hops of the old version stay unpaid, as after any overturn. A `check` of 0.6.0 reports such a step.

**Tests.** `tests/testbed/test_overturned_stage.py`, and `test_steps_may_be_empty_until_the_work_before_an_overturned_flag_is_stale` in `tests/testbed/test_checker_boundary.py`.
