# A revoked account got a new invite from the portal (clients-3)

**Found by** an independent test of the clients.

**How it showed.** After `invite revoke`, `invite create` and `invite revoke` for one account, "I have lost my invite" gave a valid invite.

**Cause.** Any new invite lifted the bar, but only the revocation of the signup's own invite set it. The command also skipped invites that were revoked already, as all are after a restore without the authority, and it committed one entry for each invite, so an interruption revoked some (the twin of history-2).

**Fix.** `invite revoke --account` commits one `AccountRevoked`, which revokes the invites that the account has at that entry, and bars its signups, also on the waiting list. Revoking the latest invite bars them too, whoever created it. That rule applies to old logs, and changes no transfer.

**Cost.** A new entry type, and a list of invite ids for each account in the state.

**Test.** `tests/portal/test_signup_rules.py::test_revoking_the_invite_that_the_operator_created_bars_the_signup_again`, `tests/portal/test_signup_rules.py::test_account_is_revocable_after_a_restore_and_on_the_waiting_list`, `tests/runlog/test_account_names.py::test_revocation_covers_every_stored_spelling_with_one_entry`.
