# A revoked volunteer could not hide their public name (pages-s10)

**Found by** an independent test of the pages in a browser.

**How it showed.** Both the directory and the invite were refused.

**Cause.** A revoked key or invite could change nothing.

**Fix.** Once an account has no valid invite, any of its keys and invites may hide its name. A revoked invite still reads nothing. While a valid invite exists, a leaked one cannot hide the name, and the owner uses `--invite`.

**What remains.** No `admin` command hides a name. The operator can create an invite for the account, use it with `volunteer public-name ''`, and revoke the account again.

**Test.** `tests/portal/test_signup_journey.py::test_revoked_volunteer_can_only_hide_the_public_name`, `tests/operations/test_account_rights.py::test_rights_of_key_and_invite`.
