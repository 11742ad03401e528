# A node of a lab that 0.4.0 restored applied the former lab's retirements

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** If a page of the log ended between a retirement and the restore, the referee refused its coordinator, also after the upgrade.

**Cause.** That restore issued keys of generation 0, and a node that replays the log cannot tell that a restore follows.

**Fix.** `add-referee`, `add-supervisor` and `replace-coordinator` write the step of the latest restore into `run.json`, and the node ignores the retirements before it.

**Cost.** Format: a field in `run.json`. An older directory needs a new `run.json` if it is stuck or loses its archive, since it cannot tell its coordinator from a holder of the retired key.

**Test.** `test_added_node_applies_only_the_retirements_after_the_latest_restore` in `tests/ledger/test_lab_probes.py`.
