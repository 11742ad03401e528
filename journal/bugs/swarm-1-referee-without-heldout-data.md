# One referee without held-out data stopped every evaluation

**Found by** an independent test of the core.

**How it showed.** One of two referees restarted with a dataset that lacked `heldout/`. No loss was measured, `admin finish` waited with a false reason, and no alert appeared.

**Cause.** The evaluation always gave the same stages to the same available referees. The only alert for the first dataset needed two hours of saved steps.

**Fix.** When a referee fails to compute its stages, for any reason, the evaluation is repeated with their other holders. Each referee reports its failed read, which raises the alert `heldout`. The reason of a waiting finish names the loss.
Moving the lead to another referee was rejected, since it would still have given stages to the faulty one.

**Cost.** While the fault lasts, each evaluation repeats part of its first group of sequences. The norms in TensorBoard are missing meanwhile.

**Test.** The evaluation test of `tests/referee/test_sharing.py`, and `test_referee_without_heldout_data_raises_an_alert`.
