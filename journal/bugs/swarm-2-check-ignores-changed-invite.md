# `check` failed a correct run after nodes changed to a trusted invite

**Found by** an independent test of the core.

**How it showed.** Every later step was reported as held by fewer than three accounts.

**Cause.** The checker read each node's invite only at its admission. [The fix of admin-7](admin-7-revocation-after-new-invite.md) had added `InviteChanged`.

**Fix.** The checker follows that entry.

**Cost.** None.

**Test.** `test_holders_of_one_account_that_have_changed_to_a_trusted_invite` in `tests/testbed/test_checker_boundary.py`.
