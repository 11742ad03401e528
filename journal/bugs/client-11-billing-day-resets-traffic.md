# client-11: a new `--billing-day` discarded the month's traffic

**Found by.** An independent test of the clients and connectors.

**How it showed.** After a correction of the day, `status` said "0 B this month", so the cap could be spent twice.

**Cause.** The count was keyed by the month in which the period starts, which depends on that option.

**Fix.** Traffic is counted by date, and a period is the sum of its dates. The monthly counts of earlier releases are
still read.

**Cost.** `traffic.json` grows by one key a day.

**Test.** `tests/volunteer/test_limits.py`: `test_new_billing_day_keeps_the_traffic_of_its_period`.
