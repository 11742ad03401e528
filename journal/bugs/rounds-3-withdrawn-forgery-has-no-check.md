# A forger avoided the check of its tile by not publishing it

**Found by** an independent test of the fix for [K10](K10-forged-tile-is-saved.md).

**How it showed.** An aggregator reported forged tiles, and served neither its auditor nor the replicas. The round omitted them, and no check followed.

**Cause.** Only tiles that remained in the result got a check for an unserved replay.

**Fix.** An omitted tile without a result gets one too.

**Cost.** An honest aggregator that a partition hides gets a check.

**Test.** `test_aggregator_that_withholds_its_tiles_from_the_replicas_too_still_gets_a_check` in `tests/coordinator/test_tile_replays.py`.
