# A stage stayed with a supervisor that reached no referee

**Found by** an independent test of the core.

**How it showed.** The packets between one of three coordinators and both referees were dropped. A forger of its stage was not flagged in 150 s, and `admin finish` waited until the link returned.

**Cause.** The leader chose supervisors by their links to each other and to their workers, but not to the referees.

**Fix.** Each coordinator and supervisor host announces, for each stage, whether one of its referees has answered for 8 s, or none has for 8 s. A stage leaves a process of the second kind if one of the first exists. An outage of the referees therefore moves nothing.

That test also found three related faults by reading the code, each of which the simulator reproduced:

| Fault | Fix |
|---|---|
| A leader without a link to the referees refused a rollback | It asks them through another coordinator |
| With three or more referees, any of them counted as available to every stage | Only those that hold the stage count |
| Only the leader discarded the save delay of a flagged node, so another coordinator could apply the old start time to a second conviction | Every coordinator discards it |

**Cost.** The move ends the stage's round. `AnnouncePresence` has one entry for each stage. In a lab with several supervising processes, each polls even a single referee twice a second.

**Test.** `tests/testbed/test_referee_links.py`. On real processes with the same cut, the stage moved, the forger was flagged, and the finish took 10 s.
