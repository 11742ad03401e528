# Backups of first optimizer states slowed the replays of their round

**Found by** a reviewer, who ran a [test of 0.4.0](strict-4-tests-changed-with-fixes.md) on the new code.

**How it showed.** The first step of three emulated `20b` replicas took 15.5 s instead of 10.2 s, against the test's limit of 14 s.

**Cause.** A save waits for the replays of its tiles, which share the aggregator's uplink with the required backups. Every first state had one, although the replica that replays it keeps a copy.

**Fix.** The backup of a first state uses only idle time, unless a round of that step has timed out. The step takes 13.9 s (simulated).

**Failed attempt.** Sending those backups at the priority of bulk downloads gave 16.1 s, because that priority also has a guaranteed share.

**Open.** The other 3.7 s are the replays' own uploads. Later steps also upload each parent state, and this fix does not shorten them.

**Cost.** If the referee replays a first state and its aggregator's uplink is never idle, the round omits that tile after its timeout.

**Test.** `test_first_step_of_three_emulated_20b_replicas_is_saved_within_14_seconds` in `tests/testbed/test_simulated_cutoff.py`.
