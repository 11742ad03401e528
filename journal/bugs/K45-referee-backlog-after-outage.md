# A referee fell behind after an outage

**Found by** the [independent check](../independent-check.md) of random scenarios.

**How it showed.** In seed 44008, two honest nodes closed no audit in the last 33 s, and their credit stayed pending.

**Not reproduced.** Nothing was changed for it, and its cause is unknown.

| What was run | Result |
|---|---|
| Three simulated outages of all referees, of 30 to 60 s, at `audit_rate` 0.3 and 1 | The 162 to 175 open checks closed 19 to 26 s after one referee returned, and every node gained final credit |
| The scenario of `benchmarks/random_scenario.py 44008`, once, on real processes and three cores. It pauses the only referee for 21 s | In samples 5 s apart, the referee had at most 15 tasks, and at most one in the last 34 s. All 17 running, unflagged workers passed a check in the last 10 s. The run saved only 11 steps, and most credit was pending at its end |
