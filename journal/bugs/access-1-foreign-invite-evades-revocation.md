# A node evaded its account's revocation with another account's invite

**Found by** an independent test of the fix for admin-7, which caused it.

**How it showed.** A node of alice restarted with bob's ordinary invite and `--account alice`. After `invite revoke --account alice`, it earned 110 credits in 8 steps.

**Cause.** A known node could name its account with any invite, and then belonged to that invite.

**Fix.** As for a new node, only a trusted invite may name another account. A node of a trusted invite cannot change to an untrusted one either, since it would keep its chosen host and evade the trusted invite's revocation.

**Cost.** A lab machine needs a trusted invite at each start. The holder of a trusted invite can still move a node to it, and revoking that invite excludes the node.

**Test.** `test_node_cannot_evade_a_revocation_through_an_untrusted_invite` in `tests/cli/test_key_ownership.py`.
