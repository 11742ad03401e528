# A check that opened after a drain held the escrow

**Found by** an intermittent failure of the volunteer's journey test.

**How it showed.** A worker drained with no audit open, and 30 credits were still pending 50 steps later, at `holding_steps = 3`.

**Cause.** The check of a contribution opens once its tile has passed, here after the worker had left. Since [K11](K11-feigned-crash.md), it waited `audit_deadline_s` for its subject.

**Fix.** For a process that has left, that check is cancelled after a few steps, as in 0.4.0. Making the drain wait for the tile's check was not tried; an absent aggregator keeps that open for days.

**Cost.** A forger that leaves before that check opens keeps its pay, as in 0.4.0.

**Test.** `tests/verification/test_departed_contributor.py`.
