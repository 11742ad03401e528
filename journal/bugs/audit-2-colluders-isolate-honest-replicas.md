# Three colluders kept honest replicas isolated

**Found by** the developers in the simulator, and by an independent test on real processes.

**How it showed.** Three of nine replicas refused the probes of four others, which then earned nothing for about 85 steps.

**Cause.** [An unreleased attempt at bridged partitions](replay-4-bridged-partition-slows-steps.md) isolated a replica that missed only three peers, and let those peers start the survey.

**Fix.** That attempt is undone.

**Cost.** A bridged partition slows the steps again.

**Test.** `test_minority_that_refuses_replicas_isolates_none_although_it_could_be_a_side` in `tests/coordinator/test_sides.py`.
