# v-restore-5: an overturn exempted a forger from repeated accusations for 32 steps

**Found by** the script of [leads-8](0.6-leads-8-overturned-forger-escapes.md), which showed its bug again during an independent review.

**How it showed.** A node forged a few steps after its overturn, and a restart of the coordinator lost the failed replay. No flag followed, and `admin compensate` paid the credit.

**Cause.** [A later fix](0.6-check-opens-after-overturn.md) made the rule take the lower of a statement's version and the caller's step. For an accusation, that step was the bound for a tile, 32 steps in the past. The test of leads-8 waited for 33 steps.

**Fix.** The caller gives that bound only for a statement without a version.

**Cost.** None.

**Test.** `test_accusation_of_an_update_from_soon_after_the_overturn_is_replayed` in `tests/coordinator/test_overturn.py`.
