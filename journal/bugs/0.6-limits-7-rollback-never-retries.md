# One failed write stalled a rollback until a timeout of hours (limits-7)

**Found by** an independent test of the limits of model size and run length.

**How it showed.** A disk was full for the first seconds of a rollback, which then took 214 s with 7M parameters a stage, and would take six hours with `20b`. `status` gave no reason.

**Cause.** The replica gave up silently, and the round kept its first seeds and replicas.

**Fix.** The replica reports the failure and repeats the write, with a delay that doubles up to the step interval. The round replaces a seed that fails or leaves. If fewer than three hosts can finish, `status` says so, and the round starts again once enough others have joined. Step 0 of a run with `initial_weights` uses the same round.

**Test.** `tests/testbed/test_rollback_downloads.py::test_rollback_does_not_wait_for_its_timeout_after_a_failed_write`, with each of the three remedies.
