# A tile's first optimizer state had no backup at its commit

**Found by** a run of `scale_model_churn.toml`.

**How it showed.** An aggregator failed in the step after a start or a flag, and its tiles restarted from zero. Weights and credit were not affected.

**Cause.** Backups follow the round, and a first state has no earlier backup to fall back on.

**Fix.** The auditor that [replays a tile before its save](K10-forged-tile-is-saved.md) computes the next state too. It now syncs a first state to its disk before it reports, and holds it as a backup.
If the referee replays the tile, because two auditors have failed, the round waits for the backup. After the phase's timeout, the tile is omitted without a suspension.

**Failed attempt.** A round waited for the backup of each first state, for at most twice the transfer time and one step interval. In a simulated `20b` emulation, step 1 was saved at 20.1 s instead of
11.7 s, and one stage ran into the bound, so that wait protected nothing.

**Cost.** One write of each first state, and no transfer.

**Test.** `test_first_optimizer_state_survives_a_crash_of_its_aggregator_at_the_commit` in `tests/coordinator/test_optimizer_custody.py` has scripted replicas, and
`test_first_optimizer_state_is_on_two_disks_at_its_commit_without_any_backup` in `tests/testbed/test_tile_replay_cases.py` production ones.
The referee's case is `test_first_state_that_the_referee_has_replayed_is_saved_only_with_a_backup` in `tests/coordinator/test_tile_replays.py`.
