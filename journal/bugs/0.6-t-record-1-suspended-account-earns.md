# t-record-1: a suspended account's nodes earned if they were over half of a stage

**Found by** an independent check of a recorded run with faults.

**How it showed.** After a flag, another node of that account earned 832 credits in about 10 steps of its suspension.

**Cause.** Penalties unwire at most half of a stage, because reports can be false. That limit also applied to suspensions, which follow from a verdict.

**Fix.** A suspended account's nodes are always unwired, and the limit applies to the other nodes. Their condition is `suspended`, so placement refills the stage.

**Cost.** A stage that has only such nodes trains again once it gets another replica, or the flag is overturned.

**Tests.** Two in `tests/coordinator/test_stage_wiring.py`.
