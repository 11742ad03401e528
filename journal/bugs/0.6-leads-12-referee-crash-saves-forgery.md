# leads-12: a referee's crash after a stored verdict let the waiting step be saved

**Found by** an independent test of the leads of other reports.

**How it showed.** The referee was killed after it had stored a verdict and its evidence. The step that waited for the flag was saved with 14 to 19 hops of forged activations, and `check` said that exclusion was kept.

**Cause.** The leader knew of a verdict only from the referee's repeated `DelaySaves`, and forgot it 2.5 s after the last one. The commit of a ready step needs no referee.

**Fix.** Between the time at which a step or the finish is ready and its append, the leader lists the store's verdicts (`StoredVerdicts`). It logs each one that has its evidence, without a referee. It does the same before a compensation.
If the referee failed in the middle of the evidence, the step waits for another replay, until that check is held. The outcomes of audits are now logged during such a wait, since they end it.
`check` reports a step that was proposed more than 2 s after a stored verdict and saved before its flag. [The decision](../obligations-in-the-log.md) has the options.

**Cost.** One listing for each step, on the path of its commit. After such a crash, saving can wait for one replay, or for the timeout of an absent subject.

**Tests.** Five in `tests/testbed/test_save_after_verdict.py`. The fixture of `test_late_flags.py` conceals stored verdicts for some steps. It now conceals them in the store too, and expects exactly those reports of `check`.

**What remains.** If the evidence is incomplete or the verdict is damaged, and neither the forger nor an accuser serves a second replay, there is nothing to flag with. Saving then continues, and the credit is held like any unanswered node's. A verdict that begins after a step is ready still follows that step, unless its evidence is complete by the commit. `check` reads the lab's event files, and examines only a node's first flag.
