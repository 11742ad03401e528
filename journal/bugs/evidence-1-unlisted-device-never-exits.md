# A worker with an unlisted GPU showed a download without end

**Found by** an independent test of the fixes for evidence.

**How it showed.** A used directory joined with a device that `inexact_accounts` did not allow. It showed `downloading the stage's weights, 0%` for all 70 s, and no error.

**Cause.** With stored evidence, the worker only answered audits, and nothing raised the error afterwards.

**Fix.** It drains and then exits with that error, like a worker whose release is too old.

**Cost.** None.

**Test.** `tests/worker/test_unlisted_device.py`.
