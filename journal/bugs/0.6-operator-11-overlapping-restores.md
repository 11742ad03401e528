# operator-11: two overlapping restores both reported no loss

**Found by** an independent test of the operator's tools.

**How it showed.** A suspended restore went on after a second one had ended. Both labs saved under one run id.

**Cause.** The successors were read once, before the copy.

**Fix.** A restore lists the records again before and after its marker, and after its `Successor`, and refuses if another has written one. Each writes before it lists, so at most one passes without a conditional write. Generations have a random part, since two restores could otherwise take the same one.

**Cost.** Six listings for each old store. Both restores can refuse; each records that it has given up, so the repetition is lossless.

**Test.** `test_only_one_of_two_overlapping_restores_succeeds` in `tests/cli/test_restore_proof.py`.
