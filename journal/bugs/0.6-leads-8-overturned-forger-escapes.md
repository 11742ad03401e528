# leads-8: one overturn exempted a node from repeated accusations for life

**Found by** a design review (its defect 16), and reproduced by an independent test.

**How it showed.** An overturned node forged again, and a failover lost the failed replay. The auditor repeated its accusation, but no flag followed, and the credit could be compensated.

**Cause.** The supervisor dropped the accusation if its subject or its accuser had ever been overturned.

**Fix.** It uses the one rule for work from before an overturned flag, for both parties. A tile has no version, so it counts as being as old as an accuser's copy can be, 32 steps.

**Cost.** None.

**Test.** `test_accusation_of_later_work_is_replayed_although_both_parties_had_a_flag_overturned` in `tests/coordinator/test_overturn.py`.
