# `admin finish` waited without end

**Found by** the developers, as a known limit.

**How it showed.** The settlement never ended if a referee stayed down after a failover, or if most workers had vanished. In the second case, `status` said only that the last
audits were in progress.

**Cause.** A new leader waits for every referee, since one that is down may store a flag, and that wait had no bound. An audit's deadline runs only while most workers answer.

**Fix, in part.** `status` names each referee that the leader waits for.
Some referee must still hash the last step. The end of the run now also waits for a conviction whose evidence is being stored, as a step does.
`status` and `admin finish` count the absent workers with open audits, and say when their deadline runs.

**What remains.** Without most workers, the run waits until they return or until `--force`. No timeout can be right. The lab observes the same silence when the workers have
left and when its own uplink, firewall or DNS has failed, for any length of time. Ending the wait either voids the escrow behind the open audits, so that the lab's outage costs honest pay,
or releases it, which pays sampled work without a pass. Both break rule 6, and a finish is final. Only the operator can tell the two cases apart.
A closed connection is no proof either, since a firewall closes connections too, and neither is a minority that still answers, which may be on the lab's side of the fault.
Leaving those escrows undecided, and everything else readable, is what the waiting run already does.

**Withdrawn.** The wait for a referee at first ended after `audit_deadline_s`. A review of the promises showed in the simulator that the run then pays a node whose flag only that referee stores, against rule 6. It waits until `--force` again.
No rule can end that wait in general. A referee that crashes just before it stores a flag, and one that crashes just after, leave the same log and the same messages.
`test_finish_pays_no_node_whose_flag_is_on_a_referee_that_returns_after_audit_deadline_s` requires the wait in the second case.
Logging every assignment before it is sent could exempt a referee without open tasks, at the cost of a commit before each replay. That was not tried.

**Test.** The tests of a finish in `tests/testbed/test_lifecycle_stalls.py`. The remaining wait is in `tests/known_bugs/test_stalls.py`.
