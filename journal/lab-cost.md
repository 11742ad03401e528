# The lab's log at 10,000 workers

**Problem.** The first run of 10,008 busy workers saved three steps in seven minutes, because the lab's 32 processes could not follow their own log
([where-the-time-goes.md](where-the-time-goes.md)). The goal is under half a core for each process. Figures are measured unless labelled.

I began with the wrong suspect. A stage of 417 replicas looked expensive, but three simulated ones used only 0.16 to 0.29 cores each, with a flat profile.
Three stages cannot show what grows with the number of stages times the number of processes, and that was what failed.
`python -m benchmarks.lab_cost.commits` therefore runs the real lab, with supervisors that make up full-size records, rosters and checks.

## The limit

| Work in each step | Unavoidable | Before | After |
|---|---|---|---|
| Entries for checks | One a second, at steps of 15 s | 24 a second were due. The log managed 8 on the cluster, and 3 on four shared cores, where no other proposal had a turn | 0.9 a second |
| Requests for the 24 records, at the leader | None | 1,100 from 23 followers, each a majority read of the store (counted from the code) | None |
| Bytes of records, sent by one process | 6.6 MB, its own record to 27 others | 133 MB, by the leader, after its commit | 6.6 MB, before the commit |
| Replays of a step on the critical path | One | Two: a host heard of an entry once the leader had applied it | One |
| Hashing and decoding 5.8 MB of records | About 45 ms | On the critical path | Ahead of it |

## Changes

**One entry for all stages.** Supervisors paced their own entries, so the rate grew with the stages. Now the leader merges what is pending: routine outcomes once in 1/32 of a step and at most
once a second, penalties and disputes five times a second. A routine check then waits 5/8 of that interval on average, instead of all of it (calculated). Longer delays for each stage would have cut the rate too, but delayed every check 24-fold.

**Records travel before their commit.** A supervisor sends its prepared record to every process, which keeps the latest of each stage. A digest in the entry selects it, and the store serves any that was lost.

| Option | Why not |
|---|---|
| Serve records from a coordinator's archive, in one request | 133 MB still leave the coordinators after the commit, which takes 1.1 s at 1 Gbps from one of them |
| The leader forwards each record as it arrives | The same bytes from one machine |
| A host applies only its own stages | Nodes move with their escrow, and any host must be able to take any stage |

**The leader sends each entry once the store has it,** with the position that it follows. The polls remain, since only their answers show that a copy is current.

**One read of the log at a time.** Four callers shared their reads, each by its own means, and the followers' requests did not. On a slow machine each of those decoded the same 8 MB from etcd,
which slowed it further, up to 3.5 GB. `ReplicatedLog.catch_up` now shares them all.

**A process that lags loses its stages before its sessions.** It used to drop both after 6 s, and to return before its silence had moved anything. Its 417 workers then registered again, and its round restarted.
Now it falls silent after 6 s, and keeps its sessions while entries arrive, for as long as that silence needs to move its stages.

On the cluster, these together took the leader from 0.91 to 0.29 cores, the last stage's supervisor from 0.49 to 0.39, and a commit's way to the hosts from 4 to 0.5 s. That run also audited fewer updates of new keys.
In the benchmark, with all 25 processes on four shared cores, the leader now uses 0.17 cores, a follower 0.12 and a host 0.07, in each of two runs. The old code saved a step every 14 to 32 s there instead of every 15, and its run gave no figures.
I did not get an idle machine to switch these changes off one at a time, so the table of the limit is all that separates them.

| Further cost | Evidence | Change |
|---|---|---|
| A round read all replicas and tiles after each message | 17% of a simulated supervisor, all of it during the save | After every sixteenth of the replicas' messages, and at ticks |
| Each logged check of a tile listed the round's updates | 25 KB each, and 90% of a simulated log. With 960 tiles, 13 MB a step (projected) | The log has that list once, which leaves 2 MB (projected) |
| Each join measured all replicas | 34% of the leader on the cluster | Joins within 0.3 ms a replica share one measurement |
| A referee searched the entries for recent steps | Up to 26% of it on the cluster | It reads them from the state |
| The last stage tested every node's penalties at every status | 7% of it on the cluster | Only after a change of the roster or the step |
| The leader's check of 24 records | 175 ms | 103 ms, by sets instead of loops |
| A snapshot every 2.5 steps | 450 ms each | Every 10 steps. A restart replays up to 5 s |

The first four were not measured again. The fifth fell to 4%. The last two are of one run each on a shared machine.

## What stands in the way

`python -m benchmarks.lab_cost.replay` has 10,008 working nodes of 50,000. **Every process needs 0.39 s to apply a step,** 0.26 s of it before its workers are told, and its event loop stands still meanwhile.
That is 39 µs for each worker, spread over dozens of Python calls, none above a tenth. It is 3% of a step of 15 s, and 0.2% of one of `20b`. Paying after the workers are told would gain about 0.09 s (estimated), and
was not worth a ledger that is half applied while supervisors draw audits from it.

**Memory levels off, and disk does not.** That replay held 251 MB at step 10, 364 MB at step 60, when the escrows are full, 378 MB at step 190, and 396 MB at step 370: 0.1 MB a step. The rest follows the 70 new identities of each step.
The 2 kB a step of a small run ([supervisor-cost.md](supervisor-cost.md)) remain unexplained. `python -m benchmarks.lab_cost.growth` lists the containers that grow in a simulation. Mine covered only 400 steps, too few to tell a leak from a buffer that fills.
Every process archives the whole log: 5.9 MB of records and 0.8 MB of the ledger's index a step, or 335 GB in 50,000 steps. Supervisor hosts need neither beyond their latest snapshot, but do not delete them yet.

## Workers that return at once

`python -m benchmarks.lab_cost.returns` kills the whole lab under real sessions, and starts it again after 20 s. With 1,500 workers, the lab and the workers on four shared cores, half had a session 8 s after the start,
and all after 15 s, each with one registration. A coordinator spent 2 to 3 s of CPU time on that.

**5,000 workers were not shown to return.** On those cores, where a coordinator had 0.16 of one, they did not even complete their first registration: 1,300 had a session after a minute. Each worker had dialled all five coordinators,
because it asks the next one after half a second without an answer. Coordinators then read no log for 6 s and refused everyone, and some workers lost the sessions that they had. On the cluster, 99% of 9,500 workers were admitted within 3.8 s at the start.

Those clients shared the coordinators' cores. `--starve N` now gives each coordinator 1/N of a core of their own. Each row is one run, on four cores that other jobs disturbed, from the start of a lab whose workers already dial it.

| Cores of a coordinator | Workers; hosts | Code | Result |
|---|---|---|---|
| 0.1 to 0.2, all sharing four cores | 5,000; 12 | Released | All after about 100 s, and 85 s after a restart |
| 0.16 | 5,000; 12 | Released | All after 75 s |
| 0.1 | 2,500; 6 | Released | All after 63 s, and 53 s after a restart |
| 0.08 | 5,000; 6 | Released | **Collapse:** 3,300 joins in 190 s, the last 40 s at 3 a second |
| 0.08 | 5,000; 24 | Released | **Collapse:** 210 joins in 150 s |
| 0.08 | 5,000; 6 | Backoff of up to 32 s after a timeout, instead of 4 | 2,900 joins in 330 s |
| 0.16 | 5,000; 12 | That backoff | 1,200 joins in 150 s |
| 0.16 | 5,000; 12 | That backoff, and 0.06 s of input an iteration instead of 0.25 | 3,500 joins in 140 s, and 36 sessions expired |

I guessed that the retries were the load, and then that long iterations starved the log's reads. Neither change helped, so neither is kept. A collapsed coordinator held 3,000 connections, since every waiting worker has one to each of the five.
It spent 45% of its time in the sweep that acknowledges and pings them, which no budget of the input scheduler covers, and read no log for 6 s. At 0.08 cores it may also lack the time for its own stages' heartbeats (estimated).
Untried: at most two open registrations for each worker, which lengthens a failover with two frozen coordinators, and a sweep that visits only connections with something due. `test_registration_overload.py` has the first as an expected failure.

## The supervisor's parts

`Supervisor` had 31 methods. `Roster` now owns the sessions, `StageSaver` the cutoffs and rounds, and `Supervisor` passes events to them. Four simulated seeds give the same log as before, byte for byte.
The three files have 80 more lines than the one, mostly imports. `StageContext` is still shared: most of its 30 users read five or more of its fields.
