# Three colluders could isolate honest replicas

**Found by** a review of the attempted fix of replay-4, and an independent test of it on real processes.

**How it showed.** Three of nine replicas refused the probes of four others. Those stayed isolated for the 85 observed steps, and earned nothing.

**Cause.** That attempt removed a replica that missed a quarter of its group, and let missing contributions start a survey.

**Fix.** The attempt was undone, since slow steps in a bridged partition are the lesser fault.

**Cost.** replay-4 is open again.

**Test.** `tests/coordinator/test_sides.py`.
