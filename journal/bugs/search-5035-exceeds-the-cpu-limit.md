# Seed 5035 of the search exceeds its CPU limit

**How it showed.** `simulate.py seeds --seed 5035 --count 1` stops at `SEED_CPU_LIMIT_S`, 120 s.

**Cause.** It is no livelock. Without the limit, the seed passes all checks after 178 s of CPU time on a loaded machine, and saves 21 times in 45.5 simulated seconds.
With `audit_rate = 1`, `tile_rows = 8` and seven workers, checks of tiles and contributions open faster than they close. An honest node has 40 to 80 open ones at step 2, and up to 576 at step 20. The cheater has at most 42.
The limit on a backlog counts only checks with hops, so nothing bounds these. After each report, `CheckTable.start_attempts` visits every check of the subject, and `LoggedCheck.can_start` visits them all again. That was 48% of a profile, and a step's CPU time grew from 3 to 15 s.

**Not changed.** It costs the supervisor's time at an audit rate that the auditors cannot sustain. An index of each subject's running attempts would remove the inner loop, but not the backlog. The seed and the limit are as they were.
