# A throttled referee exited without a message (not reproduced)

**Found by** an independent test of the core.

**How it showed.** Once in five runs, a referee with 5% of a core ended, and its output had only the first line. The test script ended too, without output and with the status that it gives on SIGTERM.

**Cause.** Probably a SIGTERM from outside. The only other silent exit that the code had was a cancellation of the main task without a signal, which counted as a normal stop.

**Fix.** Each lab process names the signal that stopped it. Any other cancellation ends it with a traceback.

**Cost.** None.

**Test.** `tests/operations/test_process_exit.py`.
