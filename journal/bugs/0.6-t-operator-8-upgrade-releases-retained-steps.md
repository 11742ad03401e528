# t-operator-8: the first start after an upgrade deleted retained steps

**Found by** an independent test of the operator's tools.

**Symptom.** A lab of 0.5.0 with `referee --retained-steps 500` had 92 steps. `admin upgrade` copied all of them, and the leader deleted steps 1 to 23 within seconds of its start.

**Cause.** The earlier retention was an option of a process, and so not in the log. The leader's first release used the default of 64 before `admin update` could raise it, and a finished run refuses that command.

**Fix.** After copying the weights, the upgrade logs a `retained_steps` that covers the consecutive saved steps up to the latest one, if the default does not. It prints the value. Steps that a restore skipped do not end the sequence. Isolated older steps, which 0.5.0 pinned for audits, do not count: they would make the store keep the whole run.

**Cost.** One listing and one size request for each copied file, and at most one entry. A lab that used the old default keeps up to one snapshot interval more than 64 steps.

**Test.** In `tests/compatibility/test_stored_runs.py`: `test_first_start_after_an_upgrade_needs_every_step_that_the_earlier_release_kept`, which was an expected failure.

**Remains.** The option's value is stored nowhere. If the run had not reached it, the window has the size that it had reached, and moves with new steps until `admin update` raises it. The upgrade's guide pauses the run first.
