# `check` of a running coordinator's directory reported false violations

**Found by** an independent test of the ledger.

**How it showed.** 4 of 20 checks of an honest run said that pending credit was in no saved step.

**Cause.** The command read the growing archive three times.

**Fix.** A command reads its archive, or the cache, in one read transaction.

**Cost.** The archive's WAL file grows while a command runs.

**Test.** `test_archive_of_a_command_does_not_grow_with_the_run`.
