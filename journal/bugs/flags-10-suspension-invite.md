# A suspension followed the wrong invite

**Found by** an independent test of flags.

**How it showed.** A flag on a trusted node left the account's ordinary nodes working, and a flag on an ordinary node idled its trusted ones.

**Cause.** `_set_flag` tested the flagged node's invite, and `is_barred` tested none.

**Fix.** Every flag records the suspension, and `RunState.is_suspended` exempts each node whose own invite is trusted.

**Cost.** None.

**Test.** `test_suspension_follows_the_invite_of_each_other_node` in `tests/runlog/test_accounts.py`.
