# The testbed recorded an exact pass as a forgery

**Found by** a developer who repeated the swarm tests under load.

**How it showed.** `test_audits_convict_subtle_cheats` failed in 1 of 8 runs: the checker reported that a forged update of the `stale_weights` cheater had passed an audit.

**Cause.** Step 1 left the weights of the cheater's stage unchanged. The cheater computed with step 0 and recorded each pass as forged, although its results were exact. The audit was right, and the ground truth was wrong.

**Fix.** The cheater records a forgery only if the weights that it loaded differ from those that it names. Its behaviour, the checker and the swarm test are unchanged.

**Cost.** None outside the testbed.

**Test.** `tests/testbed/test_stale_weights.py`.
