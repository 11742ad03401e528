# Requests for digests made a referee rebuild old steps without a limit

**Found by** reading [the fix of K37](0.6-K37-lost-checkpoints-stop-a-worker.md).

**How it showed.** In a unit test, a worker with an open check had every step of that check rebuilt, by asking only for their digests.

**Cause.** The budget counted the bytes that were sent, and digests are few.

**Fix.** A rebuild counts with the snapshot's size, against a second budget of the same size. A worker gets two rebuilds in a snapshot interval, which is what it may download.

**Cost.** A check with three missing steps waits for the next interval, as it did for their bytes unless replicas supplied those.

**Test.** `test_requests_for_digests_alone_rebuild_no_more_steps_than_a_worker_may_download` in `tests/testbed/test_lost_checkpoints.py`.
