# Under heavy churn, over 3% of the honest hops are unpaid

**Found by** the benchmarks.

**How it showed.** In `scale_model_churn.toml`, simulated with a smaller model, about 8% of the workers leave in each of 9 steps, and 6.5% of the hops are unpaid. With the target's 0.7% a step, `strategies_deep.toml` had 0.7%, against 0.2% when calm.

**Cause.** A worker that crashes loses its unsaved updates and the microbatches that it holds. Other microbatches return late and are dropped as stale. No update became stale in that run.

**Failed attempt.** A cutoff that waits for the slowest gradient and 30% longer lowered the dropped hops from 860 to 500, and the unpaid share to 5.1%. It saved 8 steps instead of 9, with a loss of 2.80 against 2.69 (one run each), and was not kept.
The runs of 240 and 10,008 workers were not repeated.

**Test.** Not fixed; `test_few_honest_hops_are_unpaid_under_churn` is an expected failure.
