# A worker with an accepted `--max-memory-gb` exited at its first audit

**Found by** an independent test of large stages.

**How it showed.** With a stated need of 1.7 GB and a cap of 2.1 GB, the worker exited after step 1 with 2.3 GB in use, and left its credit pending.

**Cause.** A replay waited for free memory for one step, and then ran even if the whole heap budget could not hold it. Three replays could also run together.

**Fix.** A replay that does not fit (see access-5) is answered `deferred`, and the supervisor gives it to another verifier. Replays of which three do not fit run one at a time.

**Cost.** Such a worker audits no passes, and has downloaded the evidence when it declines. If few workers have the memory, more checks reach the referees. That was not measured.

**Test.** `tests/worker/test_audit_memory.py`.
