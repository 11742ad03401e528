# Blocked dataset reads could stop the log

**Found by** a review of the code for root causes.

**How it showed.** While every thread of the default executor waited for a dataset, no entry was archived.

**Cause.** Both used `asyncio.to_thread`.

**Fix.** Each archive has four threads of its own.

**Cost.** None.

**Test.** `test_log_is_copied_while_the_default_executor_is_blocked`.
