# A drain on a full disk ended with status 120

**Found by** an independent test of the clients and connectors (u-clients-2).

**How it showed.** `volunteer drain` reported a stopped worker, but the login service exited with 120. Its unit has `Restart=on-failure`, so the work would resume five minutes later.

**Cause.** A line for `errors.log` stayed in the buffer of `sys.stderr`, and the interpreter's last flush failed. It needs a log without room in its last block, as the empty one of a worker without updates.

**Fix.** At the exit of every command, what stderr cannot take is discarded. This covers the lab's processes too.

**Cost.** None. Those lines were lost before too.

**Test.** `tests/volunteer/test_full_error_log.py`.

**What remains.** A standard output that cannot be written is still an error, also for `join`. The login service has none.
