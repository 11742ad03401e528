# A coordinator printed a traceback at SIGTERM

**Found by** an independent test under load.

**How it showed.** "cannot schedule new futures after shutdown", with exit status 0.

**Cause.** The task that stores a step's records outlived the archive.

**Fix.** A closed archive raises `UnavailableError`, which every caller already handles.

**Cost.** None.

**Test.** `tests/operations/test_process_exit.py`.
