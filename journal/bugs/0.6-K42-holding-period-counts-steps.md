# K42: the holding period of 72 hours counted steps

**Found by** [an independent test of the clients](input-6-holding-period-exceeds-72-hours.md).

**How it showed.** With the defaults of `tiny`, a stopped worker's credit stayed pending for 130 to 250 hours.

**Cause.** The default `holding_steps` was 72 hours divided by `step_interval_s`, which is only the shortest step.

**Fix.** A new run has `holding_s`, and the period also ends after that much training time. The log already defines that time for the learning rate, and counts at most three step intervals between two saves.
A pause, an outage, a restore or a wrong clock therefore cannot release every stake at once, which would put all workers on probation.

The ledger uses the training time of a step's parent. A supervisor must stop counting a stake before the step that releases it, or a forger could work unsampled behind a stake that it is about to get; and it cannot know the time of a future step.

**Not chosen.** `holding_steps * step_interval_s` as the duration needs no key, but would shorten the period of every operator who has set `holding_steps` from the real interval.

**Cost.** One run key, which is derived. The period can exceed 72 hours by two steps. The state has new fields, so the first start replays the log. An old log has no `holding_s`, and gives the same transfers.

**Test.** `tests/ledger/test_holding_period.py`. `swarmpipe check` computes the training time on its own.

**What remains.** A run that already exists keeps counting steps. A flag's suspension and the retention of its evidence still last `holding_steps`.

**Review.** The independent checker still counted only steps, and would have reported each release by `holding_s` as credit without a stake. It now computes the training time too (`tests/testbed/test_independent_check.py`).
