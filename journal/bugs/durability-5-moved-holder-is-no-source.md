# The run stalled although a moved replica had the step

**Found by** an independent test of durability.

**How it showed.** The only surviving copy of a stage was on a worker that had been moved to another stage. New replicas waited at "no holder of step N is online".

**Cause.** The supervisor listed only the stage's current replicas as sources.

**Fix.** Each heartbeat names the former stages whose files the worker still has. While a stage has no ready source or is stalled, its sources include those workers, and
its suspended replicas. A download now also tries the snapshots between two snapshot steps, since a former replica does not serve its latest step whole.

**Cost.** One field in the heartbeat and in the stage's status.

**Test.** `test_moved_replica_serves_the_last_copy_of_its_former_stage` in `tests/testbed/test_stage_refills.py`, and
`test_step_is_rebuilt_from_a_snapshot_between_two_snapshot_steps` in `tests/replication/test_damaged_files.py`.
