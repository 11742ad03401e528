# limits-3: held checks made a supervisor's start quadratic, until no step was saved

**Found by** an independent test of a run with a long history. A design review had predicted the slower steps (its defect 10).

**How it showed.** With 24,000 held checks of departed nodes in two stages, a starting supervisor was silent for so long that its stages moved to the next one, which blocked in turn. Three of five runs saved nothing.

**Cause.** A supervisor restored every open check of its stage, and rebuilt its set of barred nodes for each. It visited them all after every step. The ledger scanned them in every step to drop unused lists of updates, and `status` did to count them.

**Fix.** A held check without an accuser can advance only when its subject returns, so it stays in the log alone. `Ledger.active_subject_ids` indexes the other checks, and a supervisor has only those and the checks of connected nodes. The ledger counts the checks of each shared part and of each step, and the table counts bars. [The decision](../obligations-in-the-log.md) has the options.

**Cost.** The state has new fields, so the first start of this release replays the log instead of loading a snapshot. A returning node's check starts again at the shortest timeout, as after a failover.

**Test.** `test_start_and_steps_of_a_supervisor_cost_the_same_with_100_times_the_held_checks` in `tests/verification/test_obligations.py` counts function calls. An older test expected an absent node among the excluded ones; it now expects that at the node's return, before any work.

**What remains.** A held check with an accuser is retried for ever, and so stays active. That needs a failed replay whose subject and accuser both leave before a referee has their copy. A held check that 0.6.0 logged counts as one without an accuser. Each snapshot encodes the ids of all nodes with an open check.
