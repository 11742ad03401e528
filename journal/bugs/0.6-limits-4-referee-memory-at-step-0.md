# At step 0 a referee held all of its stages in memory (limits-4)

**Found by** an independent test of the limits of model size and run length.

**How it showed.** With 12 stages of 113M parameters the peak was 5.72 GB, against 3.5 GB from `plan`. For `20b` that projects to 40 GB on a machine of 32.

**Cause.** Each stage allocated all of its initial weights, and all stages start together.

**Fix.** The weights are computed tile by tile, once for the hash and once for the file. Workers do the same.

**Test.** `tests/replication/test_initial_step.py`: the peak was 50 MB for a stage of 48 MB, and is now under a quarter of it.
