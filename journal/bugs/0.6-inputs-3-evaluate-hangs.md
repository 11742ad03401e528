# `evaluate` sometimes hung for good (inputs-3)

**Found by** an independent test of inputs and outside services.

**How it showed.** After a task with a perplexity, about 2 of 100 process pools of lm-eval never ended.

**Cause.** The forked children inherited the Python handler of `exit_on_hangup`. A child that got its SIGTERM before it had first run lost the signal, since Python clears pending signals after a fork, and then waited for a lock.

**Fix.** The signal is blocked during each fork, until the child has the default handler again. That covers every library that forks, where the suggested `DISABLE_MULTIPROC` covers one call. Resetting the handler in the child without blocking would leave the race.

**Test.** `tests/evaluation/test_export_settings.py::test_forked_child_ends_on_a_signal_that_precedes_its_first_instruction`.
