# An earlier check or a failover replaced the check of a sampled pass

**Found by** a review of the checker, by reading.

**How it showed.** In a scripted supervisor, a node left a screen of a receipt unserved, submitted that pass, and left when it was sampled. Its update became final.

**Cause.** A statement has one check. The screen's check was already open or cancelled, and no pay depended on it. A failover had the same effect: it lost an unlogged check, and an admitted update was not drawn again.

**Fix.** If the sampled receipt has another check, its whole update is checked. Each supervisor draws the passes of the updates that it admits. An update that already has another check is not marked as sampled at a resubmission.

**Cost.** After a failover, the passes of unsaved updates are drawn a second time.

**Test.** `test_earlier_check_of_a_sampled_pass_does_not_let_an_absent_node_keep_its_update` and its two neighbours in `tests/verification/test_routine_checks.py`.
