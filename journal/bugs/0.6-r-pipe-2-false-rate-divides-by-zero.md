# r-pipe-2: a false upload rate made a supervisor divide by zero

**Found by** a review of [the loads that follow the spare uplink](../spare-uplinks.md), with a supervisor and scripted members. It was not shown on real processes.

**How it showed.** With long passes, `state_backup_steps = 1` and only two candidates for aggregating, one of them reported `upload_rate = 5e-324` and `hop_share = 0.6`. Planning the round raised `ZeroDivisionError`.

**Cause.** The lower median of two is the false report, whose spare rate rounds to zero. Each load was divided by it.

**Fix.** The divisor is at least one byte a second. It costs nothing.

**Test.** `test_report_whose_spare_rate_underflows_does_not_stop_a_stage_with_two_aggregators` in `tests/coordinator/test_aggregator_uplinks.py`.
