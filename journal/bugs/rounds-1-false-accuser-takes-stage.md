# One false accuser excluded every honest replica of its stage

**Found by** an independent test of the fix for [K10](K10-forged-tile-is-saved.md), which caused it.

**How it showed.** While the only referee was down, 1 of 4 replicas still worked. That one then got 43 of 44 random updates saved, since no eligible auditor was left (rounds-2).

**Cause.** Checks and screens allow one open dispute for each accuser. Replays of tiles ignored that rule.

**Fix.** A party to a dispute is the last choice for a replay, and its failed replay opens no second dispute.

**Cost.** None measured.

**Test.** `test_false_accuser_makes_only_one_suspect_while_no_referee_decides` in `tests/coordinator/test_tile_replays.py`.
