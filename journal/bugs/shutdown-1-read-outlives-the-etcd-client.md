# A read of the log outlived its etcd client

**Found by** an independent test of a running lab.

**How it showed.** After SIGTERM, a coordinator printed a traceback with `RuntimeError: Session is closed`.

**Cause.** A status request shares a read of the log that no caller cancels. Its next attempt used the session that the stopping coordinator had closed.

**Fix.** A closed client raises `UnavailableError`, which every caller handles.

**Cost.** None.

**Test.** `test_call_that_outlives_its_client_reports_an_outage` in `tests/storage/test_etcd_log.py`.
