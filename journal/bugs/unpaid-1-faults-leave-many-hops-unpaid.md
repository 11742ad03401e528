# A leader's pause and two restarts can leave many hops unpaid

**Found by** the measurement of the cost of 0.5.0.

**How it showed.** Three runs at edf4932f left 16.4, 19.2 and 4.1% of the honest hops unpaid. Three at b1fa370e left 2.4 to 4.0%.

**Cause.** Unknown. It can be a regression, or a difference in the scenario, whose restarts now had no downtime.

**Fix.** Open.

**Test.** No test. `docs/benchmarks.md` describes the scenario.
