# A worker above its disk cap could not answer its audits

**Found by** an independent test of the clients, which read the code.

**How it showed.** With open audits and a directory above `--max-disk-gb`, every start exited within a second.

**Cause.** The runner raised the error at once, and the caps on disk and memory had no path to the worker that only answers audits.

**Fix.** Exceeding either cap stops the work, like the traffic cap. The process answers its open audits, and then exits 1.

**Failed attempt.** The first version applied the memory cap while it answered. The process then [still exited at once](replay-3-memory-cap-leaves-audits-open.md).

**Cost.** Such a worker keeps running, idle, while the lab is unreachable. It [frees its memory](strict-6-stopped-worker-keeps-memory.md) first.

**Test.** `test_volunteer_over_a_cap_still_answers_its_open_audits` in `tests/cli/test_volunteer_journey.py`, on real processes.
