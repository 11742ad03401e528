# The referee deleted the released step that it was downloading (pay-6)

**Found by** an independent test of the pay.

**How it showed.** A returning worker on 2 Mbps uploaded 61 MB for a check that needs 8.6 MB, and stayed without work for 176 steps.

**Cause.** Each new snapshot evicted the old segment from the referee's cache. An attempt also fetched every update again, and the partial snapshots of two steps deleted each other.

**Fix.** A download pins its segment until 15 minutes after its latest attempt, skips the files that the cache has, and has a partial file for each step. A load from the store pins its segments while it runs. Pinning the steps of all open checks, as suggested, would keep a segment for good for each subject that leaves again. The reproduction's worker now works again after 16 steps and 10 MB.

**Cost.** A downloaded segment can stay one snapshot interval longer.

**Test.** `test_download_of_a_released_step_continues_after_further_snapshots` in `tests/promises/test_referee_restart.py`.
