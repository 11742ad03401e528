# An overturned forger was compensated without a review

**Found by** an independent test of the operator's tools.

**How it showed.** After a flag, a restore without `--log` and an overturn, `admin compensate --all --include-uncertain` paid all 184 credits of a convicted node.

**Cause.** The overturn first made the flagged credit `restored`. The convicted update was then no longer found, so the node was not marked.

**Fix.** The overturn voids the convicted updates first, as in any lab, and then makes the rest `restored`.

**Cost.** None.

**Test.** `test_overturn_needs_a_review_after_a_restore_without_the_later_log` in `tests/verification/test_compensation_review.py`.
