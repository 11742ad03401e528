# A new `heldout_token_count` kept the old divergence baseline

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** With scripted losses, the run paused because the new sample's loss was 1 nat higher. A lower one could hide a rise.

**Cause.** Losses on different samples were compared directly.

**Fix.** The first evaluation on a new sample also measures the previous sample. Comparisons add the difference to all earlier losses; the reported curve is unchanged.

**Rejected.** A new baseline at the change, which [hides a divergence](ops-2-new-mix-hides-divergence.md) and releases the best step.

**Cost.** One more evaluation of the first dataset. No shift applies if that fails, or if the latest loss is from 0.4.0, whose entries do not name their sample.

**Test.** `tests/testbed/test_divergence_baseline.py`.
