# Three colluding hosts could choose a stage's weights

**Found by** a review of the trust boundary.

**How it showed.** Three of 60 replicas were the only contributors, and let four rounds time out. They then got all tiles, and could publish them only to each other and report any weights root.

**Cause.** A root needed only a majority of the replicas that had the round's tiles, and the colluders decided who had them. The supervisor cannot tell that from a partition, in which three hosts were allowed to save.

**Fix.** A root needs the votes of a quarter of the stage's ready replicas, whichever of them are in the round. Replicas that report a failed write are not counted. Fewer contributors than that never get all
tiles, and after three failed rounds the step is prepared without them.

**Cost.** A partition into sides that all have less than a quarter of a stage's replicas pauses that stage's training. Stages of up to 12 replicas are not affected, and three colluders still suffice there.

**Test.** The three tests with `COLLUDER_IDS` in `tests/coordinator/test_round_phases.py`.
