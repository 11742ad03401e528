# An inexact account could skip 24% of a weight gradient (partly fixed)

**Found by** [an independent check](../independent-check.md) with random scenarios.

**How it showed.** `partial_weight_gradient` on torch with bf16 passed its audits and was paid, and `check` exited 1.

**Cause.** The referee compared two quantized updates. Their difference grows with the square root of a small error, so honest work needed a tolerance of 0.25.

**Fix.** The referee also measures how far the unquantized sums of its replay are from the cells that the update names, as it does for activations. The tolerance is 0.02 for the whole update, plus three times the error of its own bf16 replay.
Two real swarms of `tiny`, with torch and bf16 on CPUs, gave these errors:

| `update_bits` | Honest audits | Median | Largest | The last ten audits of two cheaters |
|---|---|---|---|---|
| 4 | 550 | 0.0006 | 0.0043 | 0.021 to 0.095 |
| 8 | 346 | 0.0023 | 0.012 | 0.068 to 0.22 |

The earlier measure passed all twenty. No GPU and no larger model was measured.

**What remains.** With 4 bits, skipping the smallest 10% of the terms fails an audit, and 5% passes. With 2%, the error was 0.00015 at most, and that of honest bf16 on the same inputs 0.00017 or more, so no tolerance separates them.
Only exact arithmetic does, which is the default for every account.

**Cost.** One more pass over the update in each inexact audit.

**Test.** `tests/verification/test_inexact_updates.py`. The expected failure for 2% is in `tests/known_bugs/test_sampling_limits.py`.
