# `check` passed runs that voided honest credit (partly open)

**Found by** the independent tests of the ledger, whose runs `check` passed.

**How it showed.** An honest worker crashed once and lost its escrow seconds later. In a testbed run, `check` only warned. In a real run, it said nothing.

**Cause.** The testbed's rule excused every crash, because [K25](K25-large-evidence-is-synced-late.md) could lose evidence. The rule for real runs fires only if the lab reached no worker of the stage.

**Fix.** Evidence is now synced before its submission, so the excuse is deleted. Every expiry of an honest node whose faults were shorter than `audit_deadline_s` is a violation, whatever its trigger.

**What remains.** `check` still passes the real runs of 0.4.0 that show ledger-2, ledger-7, history-5 and stress-1. Their events were examined for a rule, and each candidate would also fail a correct run.
The events of ledger-7 say `withheld`, as they do for a cheater. Those of ledger-2 and stress-1 equal those of a node that left, the latter during a pause. History-5 shows only in the order of two
coordinators' events, which depends on their clocks.

**Cost.** None.

**Test.** `test_honest_credit_that_expires[crash]` in `tests/testbed/test_checker_boundary.py`. [A later fix](K52-check-trusts-causes.md) logs each cause.
