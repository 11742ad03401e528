# After a rollback, the model card and the losses of the datasets described abandoned weights (manual-8)

**Found by** an independent test of the manual.

**How it showed.** Two exports with identical weights reported 27,648 and 256,000 trained tokens, and `status` gave the loss of a dataset for weights that had been abandoned.

**Cause.** Each figure handled rollbacks in its own way, or not at all.

**Fix.** `runlog/ancestry.py` lists the steps that a step descends from, and the card counts the tokens of those. The losses of the datasets are unknown until a step since the latest rollback has been evaluated. Clearing them in the reducer, as suggested, would miss a late measurement of an abandoned step.

**Test.** `tests/dashboard/test_figures_after_rollbacks.py`.
