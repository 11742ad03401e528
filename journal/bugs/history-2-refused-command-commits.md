# A refused rollback took effect

**Found by** an independent check of clients' histories.

**How it showed.** `admin rollback` exited with 1, and the run rolled back about 30 steps when a link returned.

**Cause.** The first attempt waited in a connection, the second was refused, and the leader judged the first anew. An append that had timed out in etcd could likewise
commit after a refusal.

**Fix.** A command has an id, and each attempt after a failed one says so. The leader logs the refusal of such an attempt as `CommandRefused`. That entry takes the index
of any pending append, and answers every later attempt.

**Cost.** A new type of entry, only for commands that were repeated and refused.

**Test.** `test_delayed_attempt_of_a_refused_command_has_no_effect`.
