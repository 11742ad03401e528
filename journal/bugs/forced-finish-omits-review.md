# A forced finish did not mark an unserved sampled pass for review

**Found by** an independent test of the lab's fixes, from the code.

**How it showed.** A node left with a sampled pass open. After `admin finish --force` or a restore, that update was unverified without `needs_review`, so `compensate --all` would pay it. An ordinary finish marked it.

**Cause.** The log has no progress of a routine check, and the ledger took that as proof that its subject had answered.

**Fix.** Such an update always needs a review. No amount changes.

**Cost.** An honest node whose sampled pass is open at that moment gets the mark too.

**Test.** `test_update_whose_sampled_pass_an_absent_node_never_served_needs_a_review` in `tests/verification/test_compensation_review.py`.
