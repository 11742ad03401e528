# A check that opened after a drain held the escrow

**Found by** an intermittent failure of the volunteer's journey test.

**How it showed.** A worker drained with no audit open, and 30 credits were still pending 50 steps later, at `holding_steps = 3`.

**Cause.** The check of a contribution opened once its tile had passed, here after the worker had left. Since [K11](K11-feigned-crash.md), it waited `audit_deadline_s` for its subject.

**Fix.** [The check now opens before the step is saved](failover-drops-contribution-checks.md), so the drain awaits it.

**Failed attempt.** The check of a process that had left was cancelled. A forger could then send `Leave` once it learned that a tile was sampled, and return as a new process with its pay.

**Test.** `test_sampled_contribution_is_checked_although_the_check_of_its_tile_is_late` in `tests/testbed/test_round_evidence_cases.py`.
