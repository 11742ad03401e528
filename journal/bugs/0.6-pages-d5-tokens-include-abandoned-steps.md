# Tokens included the steps that a rollback had abandoned, without saying so (pages-d5)

**Found by** an independent test of the dashboard.

**How it showed.** After a rollback from 16M tokens to a step with 6M, the dashboard and the model card still gave 16M.

**Cause.** The only count was that of all saved steps.

**Fix.** The card gives the tokens in its weights. After a rollback, `status` and the dashboard give both counts. Abandoned tokens still count towards `total_tokens`, which the manual now says: they were paid, their batches are spent, and another rule would change the schedule of stored runs.

**Test.** `tests/dashboard/test_figures_after_rollbacks.py::test_token_counts_omit_abandoned_steps`.
