# client-13: with `block_count`, `doctor` built a third of the whole model

**Found by.** An independent test of the clients and connectors.

**How it showed.** For 96 blocks in 48 stages it stated a need of 1.3 GB and used 5.0 GB. For 2 blocks it ended in a
traceback.

**Cause.** The benchmark set `stage_count` to 3 and kept `block_count`, which every continued run has.

**Fix.** It takes the number of blocks of the run's own middle stage.

**Cost.** None.

**Test.** `tests/volunteer/test_benchmark_stage.py`.
