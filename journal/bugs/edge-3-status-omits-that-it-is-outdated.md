# `status` omitted that it may be out of date

**Found by** an independent test of the fix of status-2, which caused it.

**How it showed.** Just after two of three etcd members froze, `status` printed an ordinary status in three of four attempts.

**Cause.** The warning was among the reasons for a pause, which are dropped while the last save is recent. The text ignored `is_current`.

**Fix.** The text has a `NOTE` line whenever `is_current` is false, which also covers old figures of a stage.

**Cost.** None.

**Test.** `test_text_says_whenever_it_may_be_out_of_date` in `tests/operations/test_status_freshness.py`.
