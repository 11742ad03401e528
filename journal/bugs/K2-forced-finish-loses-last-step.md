# A forced finish lost the last step

**Found by** the independent check of 0.4.0.

**How it showed.** After `admin finish --force` with a referee that lacked the last step, the workers exited, and `admin backup` failed.

**Cause.** `--force` ended the wait for audits and the wait for the referee's copy together.

**Fix.** `--force` still settles the credit at once. The workers then ask for a handover, in which only a referee's copy counts, and keep serving until a referee has the
step. `export` and `admin backup` can download from them meanwhile. They leave with a warning once the lab has been silent for a minute. With
[K1](K1-latest-step-only-on-workers.md), an available referee never lacks the step.

**What remains.** If every holder is already gone and no referee has the step, no backup of it is possible. `export --step` gives the latest step that a referee has.

**Cost.** After a forced finish without a referee, workers stay online until a referee returns, the lab stops or their volunteers stop them.

**Test.** `test_forced_finish_keeps_the_holders_until_a_referee_has_the_last_step` in `tests/testbed/test_referee_copies.py`.
