# The report of a flag omitted the steps with the node's activations

**Found by** an independent test of flags.

**How it showed.** A cheater sent noise and submitted no update. `ledger explain` named no step, and the dashboard advised no rollback.

**Cause.** The ledger recorded only the steps with a node's own updates.

**Fix.** It also records the first step whose records depend on the node, which covers its activations, gradients and tiles. The report gives the steps from
there to the flag, for every stage, since a false value reaches the others in both directions. A range for each node and stage was not built: it would take
96,000 writes a step at `20b`.

**Cost.** One table row for each node, and a union of the records' dependencies in each step. The time is not measured. No balance changes.

**Test.** `tests/dashboard/test_dependent_steps.py`.
