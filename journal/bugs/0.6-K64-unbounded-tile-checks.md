# K64: open checks of tiles were unbounded, and their review was quadratic

**Found by** [the simulator's search](search-5035-exceeds-the-cpu-limit.md). Seeds 731100 and 731142 exceeded its CPU limit for the same reason.

**How it showed.** At `audit_rate = 1`, a stage had about 900 open checks, and `CheckTable.start_attempts` took 58% of the simulation's CPU time.

**Cause.** The limit on a backlog counted only checks of passes. After each report, every check of the subject scanned all the others, and drew its busy peer again.

**Fix.** A node with open checks of tiles or contributions from more than six steps gets no work, as for passes. The table keeps each subject's running attempts, and skips a check that waits for a busy peer.

**Not chosen.** Drawing no checks while a node has many: it knows its open checks, and would forge exactly then. A limit on their number would pause a node for the tiles of one step.

**Cost.** At a rate that the auditors cannot sustain, workers now wait for them. The two seeds now pass with 77 and 69 s of CPU time (one run each). Seed 731100 then reached a checker that started processes inside the search's pool, which now runs its tasks in place.

**Test.** `test_open_checks_of_tiles_are_bounded_or_pause_their_subject`, moved to `tests/verification/test_backlogs.py`, and the next two there.

**What remains.** A report still visits each check of its subject once. While the referees defer a node's checks, those pause nobody.
