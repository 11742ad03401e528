# manual-13: without `systemctl`, `volunteer uninstall` always failed

**Found by.** An independent test that followed the manual.

**How it showed.** It exited 1 with the advice to start the worker by other means. The worker kept running, and the unit
file stayed.

**Cause.** `uninstall` raised the error of `systemctl disable` before it deleted the file and drained.

**Fix.** That error is ignored, because a service without its unit file cannot start.

**Cost.** None.

**Test.** `tests/volunteer/test_autostart.py`: `test_uninstall_works_without_systemctl`.
