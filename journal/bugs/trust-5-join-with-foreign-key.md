# After a restore, a volunteer could bind another's key to its own account

**Found by** an independent test of the trust boundary.

**How it showed.** A volunteer sent a `JoinRequest` with a victim's public key to a restored lab that did not know the victim. The unchanged victim then rejoined, and earned for the other account.

**Cause.** The request did not prove possession of its key, and the leader returned the existing node of a key whatever the token was.

**Fix.** The key signs all fields of the request, and the leader refuses a known key for another account ([manual-6](manual-6-invite-of-other-account.md)).

**Cost.** Protocol: a signature in `JoinRequest`, and one verification for each join.

**Test.** `test_join_request_needs_the_signature_of_its_key` in `tests/cli/test_key_ownership.py`.
