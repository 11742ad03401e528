# t-operator-3: after a restore, workers dialled only the addresses of their invites

**Found by** a second independent test of the operator's tools.

**How it showed.** A lab grew from one coordinator to three. With the first one down, no restarted worker connected, and none found a second restore at the other two addresses.

**Cause.** The anonymous calls of a start and of the search for a restored lab ignored the coordinators in `identity.json`.

**Fix.** They dial both lists. The invite's fingerprint verifies each address. A first version still failed after the second restore: the worker rejoined, saw none of its invite's addresses in the lab's list, and took that for a proxy.

**Cost.** None.

**Test.** `test_worker_finds_a_restored_lab_at_an_address_that_its_invite_lacks` in `tests/cli/test_restore_proof.py`.

**What remains.** An unused invite, and the volunteer program's own requests, still have only the invite's addresses. So has a worker whose options change after the last of those addresses has gone.
