# Volunteers learned other accounts' names

**Found by** an independent test of the trust boundary.

**How it showed.** A `JoinRequest` without a token, for a flagged node's public key, returned the name of its account. Every invite also obtained all names in `inexact_accounts`.

**Cause.** The request was not authenticated, and `RunOffer` and `Welcome` carried the whole configuration.

**Fix.** The request is signed ([trust-5](trust-5-join-with-foreign-key.md)), and only `Register` reports an exclusion. `redact_accounts` leaves the receiver's own account and `*` in both messages.

**Cost.** None.

**Tests.** `test_offer_names_no_other_account` and `test_join_request_needs_the_signature_of_its_key` in `tests/cli/test_key_ownership.py`.
