# A worker that first joined outside its hours missed the end of the run

**Found by** an independent test of the clients and connectors.

**How it showed.** It was still `suspended` 60 s after the finish, and had sent nothing.

**Cause.** Only a directory with a certificate polled for the end.

**Fix.** Every suspended worker polls. One without a certificate exits with the rejection, as `join` does.

**Cost.** 10 kB for each poll.

**Test.** `test_suspended_worker_without_an_admission_exits_with_the_rejection` in `tests/volunteer/test_end_poll.py`.
