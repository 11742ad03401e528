# A divergence that began with a new mix never paused the run

**Found by** an independent test of the operator's tools.

**How it showed.** After one `admin update` of the mix and the rate, the loss went from 2.40 to 5.70, 7.12, 7.24 and 9.39 without an alert.

**Cause.** A new mix started a new baseline. The referee had skipped the step of the change, so the first diverged loss became the reference.

**Fix.** A new mix keeps the baseline, and with it the retained best steps. Stored entries lack `keeps_baseline`, and still move it.

**Cost.** An intended mix that raises the first dataset's loss by 25% and 0.5 nats pauses the run until `admin resume`.

**Test.** `tests/testbed/test_divergence_baseline.py`.
