# v-forge-1: a worker kept every replica that a move or new settings had replaced

**Found by** an independent review of [limits-10](0.6-limits-10-two-stages-in-memory.md). Release 0.6.0 has the same code.

**How it showed.** After two changes of `step_interval_s` and a move, real workers held up to four trainers, each with its weights and gradient sums.
With a stage of width 2,048, each `admin update` added 200 MB, and after the third a worker exited above the cap that `plan` prints (measured). A stage of `20b` does not fit twice in a volunteer's machine.

**Cause.** For each replica, the worker started a task that waits for the end of the run. The task belonged to the worker, and waited on a view that nothing updated after the replacement.
It referenced the replica's context, and through that the trainer, so no garbage collection could free them.

**Fix.** The task belongs to the replica, and is cancelled with its other tasks.

**Cost.** None.

**Test.** `test_nothing_references_the_replica_that_new_settings_have_replaced` in `tests/volunteer/test_former_stage.py`.
