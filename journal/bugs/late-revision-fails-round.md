# A result that was revised after a long replay failed its round

**Found by** the developers, in a test of [first optimizer states](K7-first-optimizer-state-without-backup.md).

**How it showed.** Directly after a tile's omission, the round restarted with "fewer than 3 hosts stored step 1 in time".

**Cause.** The revision's deadline counted from the round's start, and had already passed.

**Fix.** A revision after the replays gets at least the phase's timeout.

**Test.** `test_first_state_that_the_referee_has_replayed_is_saved_only_with_a_backup` in `tests/coordinator/test_tile_replays.py`.
