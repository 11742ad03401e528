# Revoking an invite did not exclude a node that had rejoined with it

**Found by** an independent test of the operator's tools.

**How it showed.** A volunteer kept the directory and used a new invite, as after a restore to new addresses. Revoking that invite by its id reported success, and the node kept working. Revoking the old one excluded it.

**Cause.** A node kept the invite of its first admission.

**Fix.** When a node that is not excluded joins with another valid invite of its account, the leader logs `InviteChanged` before it answers. A revoked invite is refused for such a node.

**Cost.** Format: a new entry. One leader accepts 16 changes for each node, so that two invites cannot fill the log.

**Test.** `test_node_belongs_to_the_invite_that_it_used_last` in `tests/cli/test_key_ownership.py`.
