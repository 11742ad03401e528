# A stolen portal key yielded invites, and a lost invite stayed valid (K51)

**Found by** the review of the documented limits.

**How it showed.** With the portal's directory, `RequestInvite` gave an invite for any subject. A replaced invite still admitted machines.

**Cause.** The leader took the portal's word for the identity, and a replacement only added an invite.

**Fix.** The portal draws the invite's token before the login, and uses its hash as the nonce. The leader verifies the ID token with the provider's keys, so a login is good for that one invite, of that one identity. A replacement names the lost invite in its entry. That invite then admits no node and cannot act for the account, while its nodes continue.

**Rejected options.** Revoking the lost invite would stop the owner's running machines. Enforcing the token's expiry would refuse a visitor who reads the terms for five minutes, so the leader allows a day; the nonce already prevents reuse. The ID token can exceed a cookie's 4 kB, so sessions are in the portal's memory.

**Cost.** The coordinators must reach the issuer, and the leader reads its keys for each signup, which it handles one at a time. It loads the libraries at the first signup, in a thread.

**What remains.** Whoever controls the running portal sees the invites of its visitors, and vouches for their email addresses. Invites that were replaced under 0.6.0, whose page promised that they stay, and a node that a finder admitted before the replacement, need `invite revoke --id`.

**Test.** `tests/portal/test_signup_journey.py::test_key_of_the_portal_obtains_no_invite_without_a_login_for_it`, `tests/portal/test_signup_rules.py::test_lost_invite_keeps_its_nodes_and_admits_no_other`.
