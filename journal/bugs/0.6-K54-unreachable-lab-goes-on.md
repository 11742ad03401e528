# K54: an old lab that a restore could not reach went on saving

**Found by** a review of the known limits.

**How it showed.** A returning lab fenced itself only if the new one answered at one of its own addresses. After a move to new addresses, both saved.

**Cause.** Only the old lab looked for the other, and it cannot know new addresses.

**Fix.** A restore that has not fenced the old lab gives the new one its addresses. Once a worker of the old lab has moved (r-restore-2), the new coordinators show their authority there every 10 s until each has answered. A lab whose own authority has endorsed that one fences its store.

**Cost.** Coordinators accept one more anonymous message.

**Test.** `test_new_lab_at_other_addresses_fences_the_old_lab_when_it_returns` in `tests/cli/test_restore_proof.py`.

**What remains.** No message can stop a lab that it cannot reach, or that has not endorsed the sender. A lease that the old lab must renew would need a third party that outlives both labs. The two labs then have different run ids, and the restore says that the old one is not fenced.
