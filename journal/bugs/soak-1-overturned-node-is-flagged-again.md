# A finish flags an overturned node again

**Found by** an independent check of a recorded load.

**How it showed.** After a flag, a pause, an overturn and a finish, the restored credit was void again, in two of two runs.

**Cause.** The checks of last updates and of unmatched passes can select work from before the flag. They begin after the overturn, so their flag is accepted.

**Fix.** Open. A draft that skipped work up to the flag's step passed the unit tests and the original case. It is not merged: the swarm tests had not run on it, and it also exempts new work on the weights of that step.

**Test.** An expected failure in `tests/known_bugs/test_overturned_work.py`.
