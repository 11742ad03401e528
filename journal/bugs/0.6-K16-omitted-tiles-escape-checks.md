# K16: an omitted aggregator's tiles beyond the first 32 were not checked

**Found by** [reading the code](../open-pay-issues.md#a-forged-tile-that-was-withdrawn-from-a-standing-auditor).

**How it showed.** In a scripted stage, an aggregator withheld more than 32 tiles from its auditors. Only 32 got a check, so a forger that added true tiles as decoys could keep its pay.

**Cause.** `MAX_OMISSION_CHECK_COUNT` limited what an honest aggregator must serve after a crash.

**Fix.** The limit is deleted. Every unfinished tile of an omitted aggregator gets a check.

**Cost.** An honest aggregator that crashes in a round serves all its unfinished tiles before it works again. That changes nothing with 160 aggregators of `20b`, and is up to 320 tiles instead of 32 with three (arithmetic).

**Test.** `test_every_withheld_tile_of_an_omitted_aggregator_is_checked` in `tests/coordinator/test_tile_replays.py`. The expected failure lowered the deleted constant; this one has more than 32 tiles instead.
