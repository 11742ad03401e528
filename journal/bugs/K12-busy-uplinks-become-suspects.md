# Honest workers with busy uplinks became suspects

**Found by** the developers, in a simulation of slow uplinks after [the fix for silent forgers](K12-silent-forger.md) and the replay of tiles.

**How it showed.** In 130 s of `strategies.toml` with 15% of the uplinks at 8 Mbps, 41% of the honest hops were unpaid, against 3.4% before those changes.

**Cause.** A round occupies a slow uplink, or an aggregator's, for longer than a screen's timeout of 0.9 steps. Each timeout made a suspect, and its consumers' updates became stale before the verdict.

**Fix.** A screen times out after two steps, and an update's last cutoff waits up to one step for verdicts, instead of a tenth.

| Simulated, one run each | Unpaid hops | Goodput, tokens/s |
|---|---|---|
| Neither change | 41% | 1,664 |
| The timeout alone | 5.2% | 3,999 |
| That timeout, also scaled by the reported uplink, without the wait | 11.9% | 3,404 |
| **Both changes** | 2.9% | 3,570 |

**Open.** The run saves 8 steps, where it saved 36 with a goodput of 5,062 before the replay of tiles. Without slow uplinks it saves 7, and without screens 8. An uplink that serves no screen for two steps still makes a suspect.

**Cost.** A silent forger's values are saved for two steps instead of 0.9, where steps exceed 5 s. A suspect can double the length of a step.

**Test.** `tests/testbed/test_slow_screens.py` covers the timeout. The simulation above takes five minutes, and is not among the tests.
