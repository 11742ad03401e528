# Three colluding hosts could choose a stage's weights

**Found by** a review of the trust boundary.

**How it showed.** Three of 60 replicas were the only contributors, and let four rounds time out. They then got all tiles, and could publish them only to each other and report any weights root.

**Cause.** A root needed only a majority of the replicas that had the round's tiles, and the colluders decided who had them. The supervisor cannot tell that from a partition, in which three hosts were allowed to save.

**Fix.** A root needs the votes of a quarter of the stage's ready replicas, whichever of them are in the round. Replicas that report a failed write are not counted. Fewer contributors than that never get all
tiles, and after three failed rounds the step is prepared without them.

That rule alone stopped a real partition's side with under a quarter of a stage, against promise 5. Replicas that a [link survey](K39-partition-recovery.md) isolates are therefore not counted either.
Colluders cannot isolate the others, which report that they reach each other and form the larger side.

**Cost.** Three colluders still suffice in a stage of up to 12 replicas, and if theirs is the only side with three hosts in every stage. [A referee then computes the root](side-1-colluders-train-alone.md).

**Test.** The three tests with `COLLUDER_IDS` in `tests/coordinator/test_round_phases.py`, those with colluders in `tests/coordinator/test_sides.py`, and `tests/testbed/test_partition_sides.py`.
