# Paused replicas kept their stage from refilling another

**Found by** an independent test under load.

**How it showed.** Four of a stage's six replicas were paused, and another stage lost one of its three. Nothing moved and no step was saved in 105 s.

**Cause.** A donor counted only its working and suspended replicas as copies, although a round counts the idle ones too.

**Fix.** While the receiver cannot save and no other move is possible, a donor also counts its idle replicas. One working replica must stay.

**Cost.** If those replicas then leave, the donor lacks hosts instead of the receiver.

**Test.** `test_idle_replica_is_a_copy_of_its_stage_only_while_saves_are_stopped` in `tests/coordinator/test_placement.py`.
