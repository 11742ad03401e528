# A coordinator of 0.4.0 led an upgraded run

**Found by** an independent test of the operator's tools, as an untried lead.

**How it showed.** Two of three coordinators were upgraded, and the third started later under 0.4.0. When the others restarted, it elected itself twice, and so appended to a log whose new fields it ignores.

**Cause.** Only connections have a wire version. The format version in etcd was still 1.

**Fix.** The first write of 0.5.0 sets that version to 2, so 0.4.0 exits at its start. For one that still runs, the same transaction changes the two keys on which its appends and reads depend. A read changes nothing, so a refused upgrade stays reversible.

**Cost.** Two transactions, once.

**Test.** `test_log_of_format_1_opens_and_excludes_earlier_releases_from_the_first_write` in `tests/storage/test_etcd_log.py`.
