# Workers declined audits that fit under their memory cap

**Found by** an independent test of the fix for weights-6, which caused it.

**How it showed.** With a cap of 0.6 GB and 87 MB in use, every worker declined a replay of 12 MB, and the referee did all 51 audits of updates.

**Cause.** A replay had to fit in the heap budget. That budget assumes 550 MB for the process itself, and only 70% of a machine without a cap.

**Fix.** A replay above the heap budget is compared with 95% of the cap or 85% of the machine, less the stage's estimate. The part of the 550 MB that the process measurably does not use is added.

**What remains.** A process above 550 MB is judged by its estimated peak, so it may decline a replay that would have fit at that moment. At `20b` in `bf16`, a replica needs 11.7 GB and a replay 6 to 9.4 GB more (computed).
A machine of 16 GB cannot hold both, so it audits no passes, and `plan` and `doctor` do not say so. In `int8` it audits.

**Cost.** Without a cap, a replay may take the process to 85% of the machine.

**Tests.** `tests/worker/test_audit_memory.py`, and for the rest `tests/known_bugs/test_audit_capacity.py`.
