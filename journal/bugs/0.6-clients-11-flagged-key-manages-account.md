# A flagged node's key could retire the account's machines (clients-11)

**Found by** an independent test of the clients.

**How it showed.** `remove-machine` and `public-name` succeeded with a flagged directory.

**Cause.** The check knew of removals and revocations, but not of flags.

**Fix.** `authorize_request` decides for every key and invite, and again for each proposal, since a revocation may precede the entry. A flagged key changes nothing. The flagged machine also stores its invite, so a suspended account can change nothing with that either, except to hide its name.

**Cost.** An honest machine of a suspended account cannot remove a machine or choose a name until the suspension ends.

**Test.** `tests/operations/test_account_rights.py::test_rights_of_key_and_invite`.
