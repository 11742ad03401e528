# K67: a backlog of checks never returned from the referees

**Found by** runs with over 1,000 busy workers, whose finish took 135 to 297 s.

**How it showed.** In simulator seed 731100, most replicas of a stage were paused for a moment. 346 checks then waited for the referee, which takes one of a subject at a time, after the peers were idle again.

**Cause.** A check without an eligible peer went to `with_referee`, and no transition led back.

**Fix.** Such a check returns to a peer as soon as one is eligible, unless the referee can take it at once. It keeps a peer that it has drawn, and one that any verifier has attempted never returns, so a subject still gets one draw.

The same runs showed that a referee's alarm in a screen barred the referee like an accuser, which discarded its other alarms. It is no longer barred.

**Cost.** One event in the table of transitions.

**Tests.** The last four in `tests/verification/test_backlogs.py`. The finish was not measured again at full size.

**What remains.** A check of a pass that has waited until its auditor no longer has the step can only go to a referee. A slow auditor keeps the checks that drew it, since a new draw would favour colluders.
