# A suspect that withheld its evidence stalled three steps

**Found by** the simulator's outcome search, at 9bd92d2d.

**How it showed.** Seeds 9300287 and 9300607 ended 0.024 and 0.069 nats above their controls. Rule 3 allows 0.02.

**Cause.** An unserved screen makes its subject a suspect. In a small stage, nearly every update depends on it, and each worker's updates are resolved in order, so its later ones waited too.
That lasted until the dependent updates were stale, even after the check had closed and no verdict could admit them. Each cutoff also waited an interval for that verdict.
In 9300287, three steps then took 4.0, 3.5 and 4.0 s instead of 2, and had 96, 0 and 5,888 tokens instead of 1,250. The goodput hardly fell, but the optimizer lost its steps.
In 9300607, the check also went to two auditors before the referee.

**Fix.** An update whose dependency stays a suspect through its last cutoff is refused at once, as `unverified_input`, and no cutoff waits for it.
A check that consumers wait for goes to the referee at once, unless a second screen is running. The two seeds end -0.004 and 0.003 nats above their controls, with 99% and 95% of the goodput.

**Failed attempt.** That check was also sent as urgent. The cheater `decoy_check` takes every urgent request for a screen, so it forfeited before it had forged anything, and two tests lost their premise.

**Cost.** A worker repeats the younger hops of a stale update, but not those of a refused one. The referee replays one more check for a node that restarts during a screen.

**Test.** `tests/verification/test_suspect_delay.py`. It was not run on real processes.
