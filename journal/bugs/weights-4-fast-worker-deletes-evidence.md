# A fast worker deleted evidence that was still due

**Found by** an independent test of the weights.

**How it showed.** A worker with over 1,000 hops a step had most of them dropped, and then lost its escrow.

**Cause.** A replica with a full accumulator kept taking hops, whose receipts stayed unmatched. Beyond 8,192 bundles, the store released the oldest.

**Fix.** The store releases nothing by count. A replica opens a hop only if its next update has room, and takes none beyond 8,192 bundles. A step needs work, so each interval without a save allows one more bundle; a fixed limit could stop the run for good.

**Cost.** A replica idles once its update has 256 hops, instead of computing hops that it drops. The speed is not measured.

**Test.** `tests/verification/test_due_evidence.py` and `tests/testbed/test_evidence_cases.py`.
