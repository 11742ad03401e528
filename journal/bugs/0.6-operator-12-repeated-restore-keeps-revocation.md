# operator-12: a repeated restore promised valid invites that the first had revoked

**Found by** an independent test of the operator's tools.

**How it showed.** A restore without the authority was discarded, and repeated with it. The workers exited with revoked invites.

**Cause.** The first restore also put its entry into the old store, and the second continued after it. The report looked only at its own authority.

**Fix.** The `Successor` says where the fenced lab's log ends, and a later restore stops there, so the invites stay valid. The report reads the restored state.

**Cost.** None.

**Test.** `test_restore_that_is_repeated_with_the_authority_keeps_the_invites`, `test_restore_of_a_log_whose_invites_are_revoked_promises_no_rejoin` in `tests/cli/test_restore_proof.py`.

**What remains.** Within a bucket, the first restore's entry is part of the log, so its revocation stays. The command says so.
