# An older copy of a directory was accepted, and then voided the escrow

**Found by** a review of the fix for [K11](K11-feigned-crash.md), before its release.

**How it showed.** A copy registered before the supervisor knew of the original's last passes. One of them was then checked, and the copy's empty reply voided the escrow.

**Cause.** A directory was compared with the open checks only [at its registration](leads-5-older-directory-voids-credit.md).

**Fix.** `RetainEvidence` names the checks whose evidence an earlier process stored. A worker that lacks one gives no empty reply, drains and exits, unless it has `--forfeit-audits`.
It then counts as absent, which a cheater could always choose.

**Cost.** One field on the wire. The node cannot work until its latest copy starts, or the check's deadline passes.

**Test.** `test_older_copy_that_was_accepted_exits_when_a_pass_that_it_lacks_is_checked` in `tests/testbed/test_audit_route_cases.py`.
