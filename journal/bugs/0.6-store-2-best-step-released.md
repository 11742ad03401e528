# After a rollback, retention deleted the step with the best held-out loss (store-2)

**Found by** an independent test of the store.

**How it showed.** After `admin rollback` and `retained_steps` further steps that did not beat the best loss, `export` of the best step said "the store does not retain step 20".

**Cause.** `list_return_steps` searched only from `baseline_step`, the reference of the divergence rule, which a rollback moves.

**Fix.** Retention keeps the best step of the whole run as well as the best since `baseline_step`, and `Progress` keeps both points when it thins its losses.
Both are selected among the steps that the log still retains. Otherwise a best step that 0.6.0 had deleted would displace the best remaining one.

**Cost.** One more old step: up to 320 GB for `20b` (projected).

**Test.** `tests/referee/test_best_step.py`.
