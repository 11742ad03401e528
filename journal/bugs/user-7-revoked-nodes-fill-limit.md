# Revoked nodes count against their account's limit (intended)

**Found by** an independent test of the clients and connectors.

**How it showed.** After the revocation of an invite whose nodes filled `--max-nodes`, an equal new invite admitted nobody.

**Cause.** The limit counts every unflagged node that the account ever had, as the manual says.

**Fix.** None. The refusal names the limit, and a higher `--max-nodes` admits the node.

**Cost.** None.

**Test.** `test_doctor_fails_a_directory_that_join_would_refuse` covers the refusal of a full account.
