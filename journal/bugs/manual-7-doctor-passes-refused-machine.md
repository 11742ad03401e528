# `doctor` passed a machine that `join` refused

**Found by** an independent test that followed the manual.

**How it showed.** All checks were `ok` for a directory of a revoked invite or of another run, and for a finished run.

**Cause.** `doctor` never read the directory, and the run's offer did not depend on the end of training.

**Fix.** `doctor` prepares the identity as `join` does, and sends the signed `JoinRequest` inside `DescribeRun`. The coordinator applies the rules of a join without admitting anything, so a flagged node, another
account and a full account fail too. The refusal of a revoked node says that a new invite needs an empty directory.

**Cost.** Protocol: a field of `DescribeRun`.

**Test.** `test_doctor_fails_a_directory_that_join_would_refuse` in `tests/cli/test_key_ownership.py`.
