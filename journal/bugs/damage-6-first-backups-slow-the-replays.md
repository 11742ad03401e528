# Backups of first optimizer states slowed the replays of their round

**Found by** a reviewer, who ran a [test of 0.4.0](strict-4-tests-changed-with-fixes.md) on the new code.

**How it showed.** The first step of three emulated `20b` replicas took 15.5 s instead of 10.2 s, against the test's limit of 14 s.

**Cause.** A save waits for the replays of its tiles, which share the aggregator's uplink with the required backups. Every first state had one, although the replica that replays it keeps a copy.

**Undone attempt.** With the backup of a first state sent only in idle time, the step took 13.9 s (simulated). That shortened only the first step, which is the one that the test measures.
It also let a round omit a tile, if the referee replayed it and its aggregator's uplink was never idle.

**Failed attempt.** Sending those backups at the priority of bulk downloads gave 16.1 s, because that priority also has a guaranteed share.

**Open.** The other 3.7 s are the replays' own uploads. Later steps also upload each parent state.

**Cost.** None.

**Test.** `tests/known_bugs/test_step_duration.py`, an expected failure.
