# t-operator-6: a second lossy restore tied answerable credit to the first one's lost checks

**Found by** an independent test of the operator's tools.

**How it showed.** A worker answered the checks that were open at a second lossy restore. All 96 of its credits stayed held, although only 16 were behind the unanswerable checks of the first.

**Cause.** An escrow had one list of detached lots and one of their checks, which each restore extended.

**Fix.** Each restore detaches a group of its own, which returns to the escrow when its own checks have passed. The held credit of an upgrade is such a group too. A flag, a forfeit and a compensation still take all groups.

**Cost.** A stored log must give the same transfers, so the rule hangs on the new field `RunRestored.separates_holds`. What two restores of 0.6.0 have joined still needs `admin compensate`.

**Tests.** `test_answer_releases_the_credit_that_a_second_lossy_restore_has_detached` and `test_lossy_restores_of_an_earlier_release_keep_their_credit_in_one_group` in `tests/ledger/test_held_credit.py`.
