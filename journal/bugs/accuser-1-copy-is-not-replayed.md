# A forger escaped its flag although its accuser had the evidence

**Found by** an independent test, in which nobody was flagged 95 s after a frozen referee had resumed on overloaded cores. That run was not kept. Each cause below was reproduced in the simulator.

| Cause | Fix |
|---|---|
| The referee's own failures tripled the delay before the next replay | Only the source's failures do |
| The check closed at its deadline, or when its subject withheld the evidence, before the copy was tried | No check of that node closes unserved until the referee has tried the copy of each connected accuser |
| The accuser deleted the saved step, which the referee had missed | It keeps the steps of its failed replays |
| A move or new settings replaced the accuser's auditor, and a supervisor dialled only its own stage | The new auditor inherits the copies, and any stage's roster supplies the contact |

**Later repair.** A false accuser could [keep a check open](audit-3-accuser-holds-the-settlement.md).

**What remains.** An accuser that restarts or leaves loses its copy, which leaves [an absent forger](K11-feigned-crash.md).

**Cost.** A forfeiture waits for one fallback replay. An accuser keeps the steps of up to three replays until their subjects are flagged.

**Test.** `tests/testbed/test_absent_subjects.py`. Four scripted tests had a referee that never reported on the copy; it now reports the copy as missing, and their assertions are unchanged.
What remains is an expected failure in `tests/known_bugs/test_long_outages.py`.
