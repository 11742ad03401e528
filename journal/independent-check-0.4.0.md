# The independent check of 0.4.0

## Problem

0.4.0 rewrote verification, rounds, the ledger, the lab's failover and the transport. Their authors tested them with the simulator and the
testbed, which share their assumptions. A test of 0.3.0 on ten machines had found eight faults that neither could produce. This check was written
from the manual, without any part in that code. It repeats seven of those faults, and adds new ones.

## What is promised

| Source | Promise | What the checker compares |
|---|---|---|
| Promise 1 | Three hosts store a step before its commit, and no crash loses it | Workers' events with the commit's time, the files that a power loss leaves, and every polled `status` with the final log |
| Promise 1 | A rollback has the old weights, and no earlier work or optimizer state | The roots, versions and tile states in the log |
| Promise 2 | No gradient is older than K steps | Each saved hop with the passes that the workers on its path recorded |
| Promise 3 | No hop is saved twice, and no saved batch is issued again | The leases and stage records |
| Promise 4 | Only verified hops are paid, once. Final credit never falls | `ledger export --hops` with the log, and each polled export with all that returned before it started |
| Promise 4 | Nothing of a flagged node enters a later step | Paths, aggregators, and the ancestry of each optimizer state |
| Promise 5 | A step has one content, and a connected majority saves | The five archives, the roots that workers applied, exported models, and the gaps between saves |
| Rules 1 and 6 | No honest node is flagged or loses credit, and the lab's failures buy no pay | The flags and the final ledger with what each worker really did |
| Manual | A command takes effect at most once, reads need a quorum, a finish outlasts an outage, no single clock closes a payout period, and a rollback without referees is refused | Each command's output, exit status and log entries |

Rules 2 to 5 concern expected values over long runs. These runs are too short to test them.

## Method

`benchmarks/independent_check/` has the schedules, the program that runs on each machine, and the checker, which extends `benchmarks/cross_check.py`
and imports nothing of swarmpipe. Ten virtual machines of two cores ran three coordinators with etcd, one machine with two referees, the relay and the operator,
and six hosts with 18 honest workers and up to four cheaters. The model was `tiny`, with three stages and `microbatch_size = 32`.

Every process was a production command. A wrapper around `join` turns on the event for each pass, and supplies the testbed's cheaters.
Each coordinator's machine polled `status` and `ledger export`, and the operator polled `export`, about every six seconds. Partitions dropped packets silently,
power losses dropped unsynced writes, and all runs used CUBIC and 1,500-byte packets. "Lossy" below means 2% loss and a round trip of 100 ms.

To test the checker, five faults were planted in a record: a lower K, a repeated ledger row, an outdated export, an earlier flag and missing files. It reported each.
It does not judge the gaps between saves, so those were read against the schedule by hand. All durations are single measurements.

## Results

Twelve runs had 1,310 steps, 248,375 saved hops, 2,320 polled ledgers, five rollbacks and seven total power losses. None lost a step, applied a stale or repeated gradient,
paid a hop twice, used a flagged node's work, diverged or flagged an honest node. Six violations were found, of which four are fixed and two are open.

| Schedule | Commits | Faults |
|---|---|---|
| `earlier_faults` | ae2b258, 15fa556 | All but the second row of the next table |
| `open_dispute` | 7f36f15 | That second row |
| `mixed_faults`, lossy | 11301b3, 15fa556 | Four cheaters; three total and two partial power losses; one-way and flapping partitions; clock jumps; crashes during a rollback and a finish |
| `finish_outage`, lossy | 45adced, 7f36f15, 15fa556 | The first row, with about 30 open audits |
| `few_referee_checks` | e61a89e, 15fa556 | No worker reaches the referees or the relay during a finish |
| `rollback_links` | e61a89e | The same during a rollback; a dead etcd member; a failover with a frozen relay |
| `worker_partitions`, lossy | d1b305e | Partitions among the workers |

`referee_links`, `supervisor_links` and `few_referee_checks` also ran in network namespaces on one machine. The totals omit those runs.

### The faults of 0.3.0

| Fault | 0.3.0 | 0.4.0 |
|---|---|---|
| The lab reaches no worker for 95 s during a finish | 418 honest credits void | Nothing void, after the fix of violation 3 below |
| All power fails during a finish, with a dispute open | The cheater was paid | Both cheaters flagged, and no forged hop paid |
| The leader does not reach one supervisor for 100 s | No save for 102 s | The stage moved, with no gap above 8 s |
| Two hosts are separated from four for 40 s | No save for 46 s | No gap above 8 s |
| A rollback while the leader's disk has 10 IOPS | Three rollbacks, and an error | One rollback in 15 to 17 s |
| The leader's clock is behind when a stage falls to two hosts | No move for 59 s | A gap of 8 to 9 s |
| The leader's clock is 60 days ahead for 5 s | January's payout closed early | It stayed open |
| A rollback without referees | Accepted, and no save for 71 s | Refused in 1 s |

### New violations

1. **A blocked archive stopped all saves (promise 5; fixed by 90e3604).** A coordinator with 10 IOPS applied no entry for 54 s, but kept announcing itself, because only an
   error counted as a failure. The leader returned a stage to it, and nothing was saved for 22 s, until the limit ended. In the repetition, it got no stage.
2. **A referee that reached no worker voided honest credit (rule 6; fixed by 2baeacc).** A connected worker lost 202 hops, and a disputed cheater escaped its flag. The guard
   required over a third of the stage to be silent, but usually only one or two nodes have a check at the referee. In the repetition, nothing was void and the cheater
   was flagged. The fix recognizes a referee by its outdated weights, so a cut after it has copied the last step remains open. That case was not run.
3. **A settlement on lossy links voided honest credit (rules 1 and 6; fixed by 2baeacc and f962a20).** After an outage, a worker had no subflows to the referee, and sent 1.2 Mbps. Its four checks
   shared that rate, timed out together and began again, while its deadline ran. It lost all 73 hops. The first diagnosis blamed the pacer, which a listing of the sockets refuted.
   In the repetition, the run settled 26 s after the outage, with nothing void. A timeout still counts as silence, even if bytes were arriving.
4. **A period after the run's end could not be exported (fixed by 45adced).** The error named a restore that had never happened. It now pays nothing.
5. **Open: an outage of the relay voids honest credit (rule 6).** On 00af7f5, in namespaces, three workers restarted while no relay answered. They could not register, counted
   as absent, and lost all 31 hops, 18 s after training ended. Absence during training counts toward the settlement's 60 s. A worker could instead register with its observed address.
6. **A crash loses a conviction (rule 6).** In `mixed_faults` on 15fa556, an auditor disputed a forged contribution, and the referee convicted its node 0.4 s later. Within about 2 s the leader,
   which also supervised that stage, was killed, and all power failed. The log had neither the dispute nor the flag. After the restart, the run finished and paid all 1,299 hops of that node.
   `swarmpipe check` reported it, and this checker only after a rule was added. c349ff4 now logs a dispute at once, which shortens the window but was not rerun. A referee now also stores each flag and sends it until the log has it. That is tested in the simulator only.

`swarmpipe check` passed the runs with violations 2, 3 and 5, when it had one coordinator's files.

### Within the stated limits

- An accepted rollback stopped all saves while the workers reached no referee, for 37 s and 58 s.
- On lossy links, partitions among the workers caused gaps of 17 to 31 s, and a one-way partition one of 38 s. That is above the simulated 4 to 25 s, so the manual now states it.
- A partition that left neither side three hosts in one stage stopped saves for all its 35 s. No replica moves then, because the supervisor still sees enough hosts.
- Of four forgers of aggregates and contributions, one was flagged, one was violation 6, and two were never sampled in about 40 and 10 steps. A cheater that began two steps before a finish was paid for seven unsampled forged hops.
- Partitions and outages gave honest nodes up to 18 `aggregating` penalties in a run, which cost no credit.

### Corrections to the test

- The first power loss deleted the unsynced event files, so that run of `open_dispute` is not counted. It flagged both cheaters too.
- The first outage during a finish began at `TrainingEnded`, and the run settled before it took effect. It now begins at `FinishRequested`.
- `finish_outage` and `referee_links` first ended about 45 s after their outage, before the settlement. Each now lasts 80 s longer, which exposed violation 3.
- Ten holders seemed to store a step up to 37 ms after its commit. All were on one host, whose clock had drifted by up to 70 ms. The checker now subtracts each host's least delay in
  applying a step. On lossy links, that could hide a copy that is about 100 ms late.

## Review

The lab's commits d71d934, 15f48db, 988edb0, d9a4f7c, 7184596, 794c74d, 0fc02b7 and def6fe9 were read, except for part of the first one's fault injection and the dashboard's scripts. No fault in them breaks a promise.

- `admin backup` silently stops copying old evidence at the first file that it cannot get (794c74d).
- The dashboard's chart lost the 15 s minimum for a stall (d9a4f7c).
- No test uses the phase `operation_committed`.
- The testbed's checker excuses an honest node's expired audit if any link was cut at any time.

Two changed fault tests are as strict as in 0.3.0. `test_power_cut_at_each_phase_resumes_from_the_latest_saved_step` has the same ten phases and assertions.
`test_rollback_to_a_step_that_is_being_saved_is_refused` fails when the fault that 749923d fixed is put back.
