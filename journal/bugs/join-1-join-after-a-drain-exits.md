# A `join` after a drain in one shell exited at once

**Found by** an independent test of the fix of edge-11, which caused it.

**How it showed.** `bash -c 'swarmpipe volunteer drain && swarmpipe join ...'` printed `stopped` and exited 0.

**Cause.** The shell replaced itself by `join`, which thus had a process creation time before the drain's.

**Fix.** Both commands use the time at which they imported the package.

**Cost.** A drain can again miss a worker during the start of its interpreter.

**Test.** `test_worker_that_replaces_the_shell_after_a_drain_works` in `tests/volunteer/test_early_drain.py`.
