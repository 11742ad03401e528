# A single coordinator waited for good for a referee whose machine was lost

**Found by** an independent test of the fix of durability-2, which caused it.

**How it showed.** After a restart, the coordinator waited for the lost referee. A referee that `admin add-referee` created for another address did not end the wait.
A coordinator that had lost its archive did not copy it from an added referee either, and a finished run did not restart without a referee.

**Cause.** A starting coordinator asked only the referees of `run.json` and of the part of the log that it had read, and a new referee entered the log only after that.

**Fix.** An added referee announces its address while it cannot follow the log, and the coordinator then asks it like the others. A finished run waits for no referee.

**Cost.** A new referee has an empty archive, so it confirms any log. The workers' receipts still protect the steps.

**Test.** `test_referee_at_a_new_address_confirms_the_log_of_a_waiting_coordinator`, `test_coordinator_copies_its_lost_archive_from_the_referee` and
`test_coordinator_of_a_finished_run_restarts_without_a_referee`.
