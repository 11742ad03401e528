# A stolen authority key outlasts a restore

**Found by** the design review. It is not fixed.

**How it shows.** A thief with the old authority's key can endorse a lab that the old invites accept. If the thief also controls the lab's addresses, workers join that lab.

**Cause.** An invite pins one key, and a restore proves its succession with that key.

**Why it stays.** An old invite holds no other secret of the lab, so the operator's endorsement and the thief's are equally valid to it. A worker that has joined the restored lab could refuse all other successors of
the old key. That would lock out every worker when the operator restores a second time with the offline copy of that key, which is the documented procedure. A separate recovery key would protect only invites of a new format.

**What an operator can do.** After a theft, give the volunteers new invites, which pin the new authority.

**Test.** `tests/known_bugs/test_trust_limits.py` shows that a member of a restored lab leaves for such a lab.
