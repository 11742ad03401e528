# A replica that could not catch up kept its stage from being refilled

**Found by** an independent test of durability.

**How it showed.** One of a stage's three replicas had a full disk and was behind. Another stage had spare replicas, but none moved.

**Cause.** A syncing replica counted as a host for any length of time.

**Fix.** While a stage cannot save, only its replicas with the saved step count, and those that arrived in the last 15 s. A slow download may thus cause a spare move; the
delay between moves doubles.

**Cost.** Spare moves during a long download; not measured.

**Test.** `test_replica_that_cannot_catch_up_is_replaced` in `tests/testbed/test_stage_refills.py`.
