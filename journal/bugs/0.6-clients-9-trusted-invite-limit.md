# `invite list` said "no limit" for a trusted invite (clients-9)

**Found by** an independent test of the clients.

**How it showed.** The invite's fifth machine was refused.

**Cause.** The list assumed that trust lifts the limit.

**Fix.** It prints the limit, which applies to each account that the invite names, with the count of the invite's own account.

**Test.** `tests/operations/test_account_rights.py::test_list_has_the_limit_of_a_trusted_invite`.
