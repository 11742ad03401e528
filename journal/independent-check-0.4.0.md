# The independent check of 0.4.0

## Problem

0.4.0 rewrote verification, rounds, the ledger, the lab's failover and the transport. Their authors tested them with the simulator and the
testbed, which share their assumptions. A test of 0.3.0 on ten machines had found eight faults that neither could produce. This check was written
from the manual, without any part in that code. It repeats seven of those faults, and adds new ones.
It was [repeated](#the-repetition) about 100 commits later, together with [a test of the installation and the upgrade](#installation-and-upgrade).

## What is promised

| Source | Promise | What the checker compares |
|---|---|---|
| Promise 1 | Three hosts store a step before its commit, and no crash loses it | Workers' events with the commit's time, the files that a power loss leaves, and every polled `status` with the final log |
| Promise 1 | A rollback has the old weights, and no earlier work or optimizer state | The roots, versions and tile states in the log |
| Promise 2 | No gradient is older than K steps | Each saved hop with the passes that the workers on its path recorded |
| Promise 3 | No hop is saved twice, and no saved batch is issued again | The leases and stage records |
| Promise 4 | Only verified hops are paid, once. Final credit never falls | `ledger export --hops` with the log, and each polled export with all that returned before it started |
| Manual | A partial contribution lowers a hop's price, a balance is the sum of its hops, and a compensation never exceeds the loss | Each row's `credit` with the shares in the log, and the last polled balances with the rows |
| Promise 4 | Nothing of a flagged node enters a later step | Paths, aggregators, and the ancestry of each optimizer state |
| Promise 5 | A step has one content, and a connected majority saves | The five archives, the roots that workers applied, exported models, and the gaps between saves |
| Rules 1 and 6 | No honest node is flagged or loses credit, and the lab's failures buy no pay | The flags and the final ledger with what each worker really did |
| Rules 1 and 6 | A submitted update's evidence and a referee's conviction each survive a power loss | The final ledger, and the referees' `convicted` events with the flags in the log |
| Manual | `admin finish --force` ends a settlement, and honest nodes lose only credit that can be compensated | The log's last entries, and each hop's void reason |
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

## Results of the first check

Twelve runs had 1,310 steps, 248,375 saved hops, 2,320 polled ledgers, five rollbacks and seven total power losses. None lost a step, applied a stale or repeated gradient,
paid a hop twice, used a flagged node's work, diverged or flagged an honest node. Six violations were found, of which four were fixed at once and two before the repetition.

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
   was flagged. The fix recognizes a referee by its outdated weights, so it missed a cut after the referee has copied the last step. The repetition covers that case.
3. **A settlement on lossy links voided honest credit (rules 1 and 6; fixed by 2baeacc and f962a20).** After an outage, a worker had no subflows to the referee, and sent 1.2 Mbps. Its four checks
   shared that rate, timed out together and began again, while its deadline ran. It lost all 73 hops. The first diagnosis blamed the pacer, which a listing of the sockets refuted.
   In the repetition, the run settled 26 s after the outage, with nothing void. A timeout still counts as silence, even if bytes were arriving.
4. **A period after the run's end could not be exported (fixed by 45adced).** The error named a restore that had never happened. It now pays nothing.
5. **An outage of the relay voided honest credit (rule 6; fixed since).** On 00af7f5, in namespaces, three workers restarted while no relay answered. They could not register, counted
   as absent, and lost all 31 hops, 18 s after training ended. Absence during training counts toward the settlement's 60 s. A worker could instead register with its observed address.
6. **A crash lost a conviction (rule 6; fixed since).** In `mixed_faults` on 15fa556, an auditor disputed a forged contribution, and the referee convicted its node 0.4 s later. Within about 2 s the leader,
   which also supervised that stage, was killed, and all power failed. The log had neither the dispute nor the flag. After the restart, the run finished and paid all 1,299 hops of that node.
   `swarmpipe check` reported it, and this checker only after a rule was added. c349ff4 now logs a dispute at once, which shortens the window but was not rerun. A referee now also stores each flag and sends it until the log has it. The repetition confirms that on real machines.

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

## The repetition

The layout was the same, but each machine had one core, so steps took about 3 s, or 5 s on lossy links. The checker gained the rules for prices and balances,
and reported both a wrong price and a wrong balance that were planted in a record.

Seven runs on ten machines had 247 steps, 29,705 saved hops, 877 polled ledgers, two rollbacks and six total power losses. None broke one of the five promises, flagged an honest node,
voided honest credit or paid a forged hop. One could not finish, which is violation 7 below. In 31 contributions the price was reduced, each time by the documented amount.
Every row is one run. An asterisk marks `audit_rate = 0.3`, which keeps more audits open.

| Schedule | Commit | Faults | Result |
|---|---|---|---|
| `conviction_power_loss`* | fb9618f | A referee convicts a cheater but reaches no coordinator. All power fails, and the cheater never returns | `admin finish` waited for the referees, and the flag was logged before the end |
| `submission_power_loss`* | fb9618f | Five times, each host's workers freeze just after a submission and then lose power | All 327 sampled updates passed, and nothing was void |
| `relay_outage` | fb9618f | Six workers restart during a finish, while the relay is down | They registered, and the run finished in 6 s with nothing void |
| `late_referee_partition`* | fb9618f | After the last step, no worker reaches a referee for 95 s | The run finished 12 s after the partition, with nothing void |
| `forced_finish`*, with referees down from before the last step until after `--force` | fb9618f | Five of six hosts leave for good | Violation 7 |
| `forged_tiles` | 58ad8c1 | Three forgers; partitions in the lab and among workers; clock jumps; a stage on two hosts; a rollback | No gap above 12 s. Two forgers were flagged within three steps. The third withheld its evidence, forged in eight steps and lost 168 of its 169 hops |
| `mixed_faults`, lossy | 851b899 | As in the first check | No gap above 20 s. All four cheaters were flagged: the forging aggregator after one step, and the forging contributor after nine |

Two more runs, on 851b899, used network namespaces on one machine, with BBR. In `forced_finish`, the run waited until `--force`, and then ended in 1 s. Twelve departed nodes
had 276 unverified credits, which `admin compensate` paid once and refused to pay again. In `few_referee_checks`, no honest credit was void, and the cheater was flagged.

7. **A run that had lost its last step could never settle (rule 6; fixed by a1c9b69).** If the referee lacked the last step and its holders had left, `admin finish` waited without end.
   `--force`, a rollback and a restore with the full log were all refused. In a reproduction on loopback, 3,054 of 3,090 credits stayed pending. With the fix, the same sequence finished,
   all credit was final or compensated, and `export --step` wrote the referee's last step. `admin backup` of such a run still fails, because it needs the lost step.

### What the repetition does not show

- After 851b899, an aggregator's deadline began to count bytes instead of messages, and the code for the defaults changed. No fault schedule ran on those changes.
- No worker was behind NAT, so `relay_outage` does not cover a worker that needs the relay.
- `tiny` has small evidence, so nothing tested the crash window that remains at the size of `20b`.
- Of the first check's schedules, only `mixed_faults` and `few_referee_checks` were repeated in full. No disk was slowed.
- The forger in `submission_power_loss` got no tile, so `forged_tiles` was added. The one forged update in `late_referee_partition` was never saved, so that run had no dispute.

## Installation and upgrade

On 17752b0, `make demo` passed in a fresh clone. A wheel and a git URL each installed in a new virtual environment without torch, trained outside the checkout, flagged the demo's cheater and exported a model.
Each of the three had also passed once on an earlier commit. pip 23.2 needs a host in a local URL: `swarmpipe[lab] @ git+file://localhost/PATH`.

The upgrade used a live run of 0.3.0 with three coordinators, etcd, a referee, a relay and six workers. Its `run.toml` set all seven keys that 0.4.0 removed.
On 5f04867, the results were these:

- The exported weights of the last step, 74, were identical before and after, as were the figures of a closed payout period. Of 8,791 ledger rows, only the six of an update with an open audit changed, to `unverified`, and were compensated.
- Workers of 0.3.0 reported that they must upgrade. They then rejoined from their directories, and an unused invite of 0.3.0 still worked.
- `admin update` named a removed key, and changed nothing once those keys were deleted. The accounts `007`, `mar1`, `TRUE`, `=1+1` and `Zoë` were exported as the manual says.
- The run trained on, rolled back to a step of 0.3.0, finished at step 139 and passed `check`.

A second upgrade, to 17752b0, had no open audit. Its weights and all 8,589 ledger rows were identical, and it too trained on, finished and passed `check`.

The changelog had five errors or omissions, which are corrected. Its commands lacked required arguments. It did not say that a return to 0.3.0 needs `admin restore --log`.
An installation from the old clone also installed 0.3.0's removed modules from `build/`. The step for CSV readers omitted the byte order mark, and `tiny` sends 8-bit contributions, not 4-bit ones.
