# Silent sources postponed a chunk that another source could deliver

**Found by.** `test_replicas_that_lag_without_isolation_count_towards_the_majority`, which failed at one commit and passed at later ones, whose random draws differ.

**How it showed.** After a partition, one of a side's three replicas needed 17 s for a step that the other two had after 5 and 6 s. The next round timed out without its copy.

**Cause.** Each open request for a chunk doubles the wait for the next, and the first idle source takes the duplicate. Unreachable sources have the initial, short estimate, and took each one: 1, 3 and 7 s after the first request.
The referee, which had delivered the other chunks in 0.1 s each, stayed idle until the first connection closed after 12 s. This needs idle sources that have not replied yet, so a blob with fewer ranges than sources. It cost only time.

**Fix.** A source that has delivered counts the first request and the duplicates sent to sources that have delivered. At the failing commit, this change alone shortens that download from 13.0 to 1.8 s, and the test passes (simulated).

**Wrong guess.** That the timeout was inherent in a side of three. The replica was not slow: its download waited.

**Rejected by reasoning.** Not counting any request to a new source: all idle sources would duplicate a slow chunk at once. A longer wait for new sources: they still come first if the source that delivers is slow.

**Cost.** A slow chunk can be requested from a source that has delivered while duplicates to new sources are open. Joins with real processes were not timed again.

**Rate.** The fault test passed seeds 2 to 25 without the fix, both before and after the changes to the partition rules.

**Test.** `tests/replication/test_silent_sources.py`. With 4 silent sources the download took 16.6 s, and with 15 it did not end in 60 s; both now take under 5 s (simulated).
