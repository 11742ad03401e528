# Open losses of pay and goodput

**Found by** earlier benchmarks and reviews. None is fixed. Each was reproduced once, and has an expected failure in `tests/known_bugs/test_honest_pay.py`.

| Bug | Measured | Why it stays |
|---|---|---|
| K28: delays take a victim's credit | `strategies_deep.toml`, 19 steps: 136 credits against 270 in the calm run, and no suspension | Locating a delay needs every replica's timing of each microbatch. Not attempted |
| K42: black holes | The same run: 61 tokens a second against 124, with all seven suspended | Longer first suspensions would also idle honest workers after a fault. Not attempted |
| K34: unpaid hops under churn | `scale_model_churn.toml`, simulated with a smaller model for 9 steps, in each of which about 8% of the workers leave: 5.7%. `strategies_deep.toml` with the target's 0.7% a step: 0.7%, against 0.2% when calm | A departure loses the microbatches and updates that it holds. Not attempted, and the runs of 240 and 10,008 workers were not repeated |
