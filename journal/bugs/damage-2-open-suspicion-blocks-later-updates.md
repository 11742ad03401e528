# A suspect with an open check blocks independent updates (open)

**Found by** the simulator's outcome search, at 9bd92d2d.

**How it showed.** Seeds 9300031 and 9300351 ended 0.033 and 0.113 nats above their controls after 100 s. Rule 3 allows 0.02. The first cheater answers no request for evidence.
The second serves only the referee, and restarts at each screen, again and again. In a run five times as long, the first ends 0.003 above its control.

**Cause.** That of [damage-1](damage-1-suspect-without-verdict-stalls-steps.md), while a verdict is still possible. A late pass also cost its subject nothing, so it could repeat the delay without end.

**Attempt.** Besides the fix of damage-1, a node whose screens are unserved more often than its peers' is suspended for `serving_screens`. Both changes remain, but the seeds still end 0.025 and 0.044 above their controls.
The statistical test is slow. A cheater that answers requests for evidence during 2 s of every 12 was first suspended at step 41, and the run saved 80 steps in 200 s instead of about 100.
An answer just before the timeout does not count against it.

**What remains.** Refusing the dependent updates at once would let a false report or a crash cost honest workers their work. A fix must admit a worker's later updates before the deferred one.
The log, the ledger and the worker all resolve updates by one `resolved_sequence`, and changing that was not attempted.

**Cost.** An honest node whose screens keep timing out, unlike its peers', gets no work for 10 steps, doubling. It keeps its credit.

**Test.** `tests/known_bugs/test_bounded_damage.py`, and `tests/verification/test_suspect_delay.py` for the suspension.

Of 1,000 later seeds, only 9400767 failed, by 0.053 nats. Its cheater also withholds screens; it was not diagnosed further.
