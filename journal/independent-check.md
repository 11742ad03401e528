# Checking the promises independently

`swarmpipe check` was written with knowledge of the implementation, so it can share its blind spots. The checker in
`benchmarks/independent_check` was written from the design's five promises, the manuals
and the recorded files, in two checks that were made separately. Implementation code was read to diagnose and fix findings. All
figures are **measured** with real processes on a shared AMD EPYC VM, two to five cores a swarm, so every swarm was short
of CPU.

## What is promised

| Source | Promise | Evidence |
|---|---|---|
| 1 | A saved step is on three unflagged hosts in each stage, and its records on a coordinator majority | Each holder's own files, hashed again; true hosts; each archive |
| 1 | After any crash the run resumes from the latest step, and never from an earlier one | Each coordinator's start against every step announced before; every step rebuilt from the seed; disks after real power losses |
| 1 | Without a copy the run pauses and says why | `status`, after a stage's disks were wiped |
| 2 | No saved gradient is more than K steps old | The weights step of every pass on the hop's path, and the lease in the log |
| 2 | Local weights drop stale updates, and unsaved updates are bounded | Each worker's lodged, dropped and resolved updates |
| 3 | A hop is saved once. A saved batch is never reissued; an unsaved one is, after K steps | Every lease and every saved update |
| 4 | Only saved hops are paid, once, and finally only after their drawn audit and the escrow | `ledger export --hops`, row by row, and the totals |
| 4 | No step after a flag depends on the node, and only cheaters are flagged, with evidence | Paths, aggregators, local updates, ground truth, `admin replay` |
| 5 | A step has one content, a minority saves nothing, and recovery is automatic | All archives, each applied root, proposals during faults, a full step within 30 s |
| ledger.md | Final credit never decreases; a period never changes; periods sum to the total | Live exports, repeated after the run and on backups |
| operations.md | Confirmed commands last; exports have the saved weights; a pause stops saves; failures have no traceback | Every command's output against the log |
| ledger.md | A crash, a full disk or a failure of the referee voids no honest credit | Every expiry against the faults; a referee that is frozen, down for 55 s, and loses its weights |
| ledger.md | A waived hop is void and compensated, and only a fault of the lab causes it | Each waiver, its rows and the totals |
| ledger.md, operations.md | An overturn restores the credit; a revocation stops the work and keeps the credit; a drain loses none | The commands, and the ledger before and after |
| guarantees.md | A coordinator does not create a lost run again | Archives after starts with deleted databases, and with unused directories |
| operations.md | A restore continues the backup's log and ledger, and admits no old process | All rules on the restored run; an old worker at the same addresses |
| faults.md | A joiner loads the latest step; kept activations and entropy coding break no promise | Each start of a worker; both are on in most runs |
| Upgrades | A directory that commit 1b5e7c7 wrote opens whole and continues | Both versions' ledgers; all rules across the upgrade |
| Implied | Gross cheaters are flagged, open audits drain, and steps return to their pace | Ground truth and the log |

Not checked here: unpredictability of draws, tensors of local weights, loss of optimizer state, the caps of `join`,
`replace-coordinator`, NAT, the dashboard, and every speed or loss figure.

## Results

These ran on one machine, on commit 5884c9e, after the last fix below. No rule is violated in them. Four rules were corrected after these
runs first failed them, and the same recordings were checked again; see [below](#where-the-checker-was-wrong).

| Runs | Steps | Saved hops | Flags | Missing `(batch, stage)` pairs | Unpaid honest hops |
|---|---|---|---|---|---|
| 13 written scenarios, 5 of them new | 1,119 | 155,957 | 35 | 10.1% (1.9 to 21%) | 18.0% (6 to 57%) |
| of these, `small` | 47 | 9,067 | 2 | 6.5% | 10.7% |
| of these, 12 stages | 25 | 30,030 | 3 | 15.4% | 31.9% |
| 27 random ones: seeds 92005, 93001-93006, 94000-94019 | 870 | 120,545 | 49 | 16.6% (2.5 to 33%) | 24.5% (6 to 79%) |
| `deployment`, before the restore | 82 | 7,005 | 0 | 1.2% | not recorded |

Most runs have six to ten faults in two or three minutes. **The target of 5% missing pairs is missed** at that rate.
In the three runs whose reports were compared, `report.json` is within one point of both shares. Unpaid hops include
forward passes whose gradient never returned. The worst run, seed 94006, lost 7 of its 12 workers, which cannot start on a
full disk, and paused as documented.

Three honest nodes forfeited credit on this commit. Each had been killed or wiped for longer than `audit_deadline_s`.
`plant.py` plants 23 violations, and the checker finds all of them.

### 16 machines

Also on 5884c9e: 36 workers in 4 stages on two-core AMD EPYC VMs, at three sites with 60 to 130 ms round trips and 25 to
40 Mbps. One machine had 70 ms more, 10 Mbps and 0.5% loss. In 340 s they met a two-way and a one-way partition that each cut
off the leader, 23 s without the referee, a power loss of one site, and two power losses of all machines.

| Steps | Saved hops | Flags | Missing pairs | Unpaid honest hops | Slowest recovery |
|---|---|---|---|---|---|
| 87 | 191,161 | 3, all cheaters | 5.7% | 9.1% | 18.6 s |

No rule of the five promises was violated. After each total loss, the latest announced step was on three hosts in every
stage, and all 111 confirmed commands were in the log. **Two of the added rules on honest pay failed**, as findings 7 and 8.
The export failed there because the machines lacked `tokenizers`; from a copy of the referee's files it gave step 87's
weights. A first attempt never reached step 0 (finding 9). The second had the same seed and faults.

## Findings of the second check

Finding 6 broke promise 4, and the others concern the manuals or progress. Findings 1 to 5 need audits that fall behind, which these runs
provoke with an `audit_rate` of 0.25 to 0.5, slow uplinks and outages. Finding 1 also needs a short deadline.

1. **Honest, connected workers forfeited their credit (fixed).** The deadline ran from the draw, also while the audit waited
   for a judge. One missed request near its end then voided everything: 2 of 13 honest nodes in `evidence`, and 4 of 12 in
   `referee`. It now counts only the time that the node is absent or has left a request unanswered. After a failover it
   counts from the node's last saved work.
2. **Steps slowed from 2 s to 14 s after an outage of the referee (fixed).** An undecided accusation held every save for
   1.25 step intervals, and the interval follows the save time, so the delay compounded. One now holds at most two saves.
3. **A suspect stayed excluded forever (fixed).** The referee lacked its step, a waiver needs a resolved update, and no round
   resolves a suspect's updates. The case now closes once the update is stale, when it can no longer be saved or paid.
4. **A backlog of audits fed itself (fixed in part).** Two replicas each used the holder's uplink before they found that they
   lacked the step. Passes per 20 s fell from about 50 to 25. An audit that no replica can replay now goes straight to the
   referee. A backlog remains where draws exceed the uplink: 647 audits of `referee` were over 30 s old at the end.
5. **Tasks sent to a dead referee blocked a node's audits (fixed).** They occupied its two slots until a timeout of up to 48
   steps. The referee now announces its start. Watching the connection instead would resend tasks after any reconnection.
   A task that is lost in a partition still waits for its timeout.
6. **A second conviction replaced the first flag's evidence (fixed).** It happened after an overturn, in seed 92005. Each
   flag's file is now also kept under its id.
7. **The referee is a bottleneck after failovers (open).** Every audit that a new supervisor reopens goes to the referee. On
   the 16 machines it deferred 121 of 290 attempts, and shared its two cores with the operator's commands. One honest node
   closed no audit in the last 30 s and had 19 old ones open; all nodes had 61. Their credit was pending, not void.
8. **After a failover, a deadline can end early (open).** It counts from the node's last saved work, which can precede its
   departure. A node that was killed for good forfeited 75 credits 78 s later, with a deadline of 90 s. It had left a
   request unanswered 93 s before, so the manual arguably allows it. The rule was left as it is.
9. **The testbed took any invite for its own (fixed after the check).** `invite create` just after the start of a run on several machines
   made the launchers start their workers before the testbed's invite existed, and all were refused. `has_invite` now
   looks for the testbed's account. The recorder now sends commands only after step 0, as it does on one machine.

## Findings of the first check

It ran 93 scenarios and one swarm of 12 machines, on commits up to 084a222, with no violation of the five promises.

1. **Stale `status` (fixed).** A frozen leader woke and reported step 17, and itself as leader, after the operator had
   seen step 18. Operator reads now read the log first. If that fails for 3 s, the status says that it may be out of date.
   Refusing to answer was the other option, but `status` is needed most when the log is unavailable.
2. **Two testbed runs shared a port (fixed).** One coordinator then used the other run's etcd, created its own log, and
   elected itself. The first guess, a deposed leader refusing an invite from old state, was wrong: the archives differed
   at entry 1. Ports are now claimed across processes. A deployment is protected by etcd's own CA, but nothing else stops a
   coordinator with an empty archive from creating the run again in a wrong, empty etcd.
3. **A restarted referee could not judge old audits (fixed).** It kept the files of old steps, but their roots only in
   memory. One honest node had 3,804 credits pending against 1,681 final. It now reads the roots from its archive. Steps
   that were saved and pruned while the referee was down remain missing, and an audit that needs one is now waived.
4. **A worker crashed after a restart (fixed).** Its new update equalled a term of its stored evidence, which keeps only
   one tile, and the store returned that copy. The worker was a seeded cheater; an honest one needs identical bytes.
5. **Honest credit is voided by a crash (fixed since; see credit-loss.md).** A worker that dies between a draw and its fsync, or restarts after
   a full disk, cannot serve the evidence and loses all pending credit. Two manuals denied this.
6. **The referee's copy can be one step behind (open).** It is fetched after the commit. Wiping every replica of a stage
   0.1 and 0.5 s after a save left no copy in two of three runs. Those paused and said why; only a backup helps.
7. **One slow recovery (open).** Random seed 83009 saved no step with work in all stages in the 49 s after its last fault.
   Its workers got 0.01 to 0.05 cores each. The rule was left as it is, and the run was not repeated.
8. **Smaller ones.** With uneven machines, 3 to 18% of `(batch, stage)` pairs were missing (open). A coordinator with a
   full disk logged a traceback for each lease request, and a skewed leader clock gave a step time of -7,153 s (both fixed).

## Where the checker was wrong

Each of these first appeared as a violation. The raw events decided it, and the same recording was checked again.

In the second check:

- A starved worker recorded a pass 1.3 s after its update, and the limit was 0.5 s. A later pass now counts if it precedes the
  next update and its lease precedes this one. The first replacement used that test for all passes, and failed wherever a
  crash had hidden the time of a step.
- A pause that began during a power cut stopped no process, so the saves during it were not a minority's.
- An overturned node may work again, so the exclusion of a suspect ends at the overturn.
- A run with fewer than three workers a stage cannot resume. It must instead say why it is paused.
- "Every honest audit closes within 30 s" is no promise, and an uplink can be too slow for it. The rule now requires that a
  node with such an audit closes some in the last 30 s, and the count is reported. This is weaker, and still found finding 5.
- Commit 1b5e7c7 did not promise to keep honest credit, so that rule starts at the upgrade.

Four rules were too loose: any status could claim to be out of date, a failed final export went unnoticed, and a departure
or a power cut excused any expiry. A planted violation showed the one about departures.

In the first check:

- A worker records the last backward passes of an update, and sometimes its drop, on the other side of `update_lodged`.
  Strict order matched hops to earlier attempts, which looked like 16 steps of staleness.
- The referee can record a second, unpaid pass of an audit. The rule now covers paid passes.
- A false accusation of a node that cheated later looked like an ignored audit. The rule now needs an honest auditor.
- Wiped holders may pause the run, and a status that says it may be out of date may be.
- One planted violation was missed: deleting the drop events changes nothing, because the next step resolves the same
  updates. It was replaced by updates that stay held.

## Later

`swarmpipe check` took over these rules, and this checker was removed; see [one-checker.md](one-checker.md). Its code is in
commit 894b915, and its scenarios are in `scenarios/stress/`.

## Third check, before 0.3.0

This check, independent of the code's writing, covered every changed test since 9362121, and then ran swarms. All figures are
**measured** on two cores a swarm of a busy AMD EPYC VM, so every swarm was short of CPU and no duration is a benchmark.

### Were fault tests weakened?

| Change | Verdict |
|---|---|
| `test_simulation.py` kept 1 of its 8 planted bugs, and no longer required every fault action | **Weakened; restored.** All 8 are found again |
| It samples 10 seeds, not 200 | A seed now runs production workers and costs about 3 s, not 0.2 s. Six seeds of 100 s were added. They reach every fault action and 27 of 29 phases |
| It allowed 2 unreached phases | It now allows 4: two need a flag, and two occurred once in six seeds. This is looser |
| It required refusals of stale, duplicate and flagged work | Not restored: production workers drop that work first. `test_refused_work.py` forces all three |
| `test_operator_journey.py` let step `step + 1` repeat after a restore | Tightened to the step that was really restored |
| The audit rate's bounds went from 1.6-2.4% of 20,000 updates to 1.4-2.6% of 5,000 | Restored |
| The waste oracle skipped every seed with `max_staleness = 1` | Tightened to 45%; 44 such seeds pass |
| Nine tests of `test_scheduler.py` were replaced | Each has a successor; waivers no longer exist. One case is new: a node that a peer disputed, and that leaves while the referee is busy, is listed as `unverified`. It is paid only if the operator decides so |
| `under_tolerance` left the swarm of harmless cheats | Intended: it is now a mismatch. A real swarm below flagged it |
| The default-rate swarm runs to its settlement | Stricter: it has five cheaters, and no pending credit can hide a payment |
| Step bound of 3, then 6 round trips; rejections for size after new settings; penalties under faults; the settlement's deadline | These relax oracles that 0.2.0 did not have. The exemption for size lasts for the rest of the run, which is wider than its cause |
| A worker's first step is compared with its supervisor's | Justified: a supervisor may lag the log, and coordinators are still compared with the log |
| `tests/faults`, `tests/promises` and the existing fault scenarios | Only names and fixtures changed |

Four of the planted bugs were not found at first, because production workers hide them. A wrong staleness limit must be
planted in the workers too. One false holder among four still leaves three true copies, so that test has three. Uncommitted
flags stop only the settlement. A missing fence needs late writes of the log.

### Method

`benchmarks/cross_check.py` reads the archives with `sqlite3`, the events and the history as JSON, and `ledger export --hops`
as CSV. It imports nothing of swarmpipe. It found each of six violations that were planted in a loaded recording.
Every run also went through `swarmpipe check`.

| Promise | Second check | Left to `swarmpipe check` |
|---|---|---|
| 1 | Three unflagged holders on different true hosts recorded the root before the commit; no announced step is missing | Files on disk, record majority, resumption |
| 2 | Header, lease, and the weights of each pass on the path | Local weights |
| 3 | No repeated hop; no reissue of a saved batch or a valid lease | |
| 4 | No later record or path has a flagged node; one row a delivered hop; no final hop without its sampled audit | Escrow, optimizer state, evidence |
| 5 | Archives are prefixes of one log; every applied root is in it | The leader's majority |
| Rule 1 | No honest flag; honest penalties are counted | |
| Rules 2 to 4 | | All of their rules |
| Rules 5 and 6 | Final forged hops and void honest hops are counted, and were examined one by one | Expiries against faults |

Not run here: rollbacks, restores, upgrades, NAT, large stages, several machines, and the stress scenarios `compaction`,
`deep`, `machines`, `operator`, `small_model` and `upgrade`.

### Results

| Code | Runs | Steps | Saved hops | Flags, all of cheaters | Missing pairs |
|---|---|---|---|---|---|
| From 57321d5 to the fixes below | 13 | 346 | 32,729 | 31 | 3.6 to 19% |
| 0551413, with those fixes | 8 | 211 | 26,099 | 23 | 3.3 to 15% |
| 796cdcf, with later fixes of rounds and audits | 2 | 63 | 8,997 | 12 | 6.0 and 11% |

Four runs had an `[emulation]` table, and so four sequence chunks. Neither check found a violation in any run.

1. **A moved worker dropped what its open audits needed (fixed; rule 6).** In `referee`, the leader moved an honest worker
   while the referee was down, and the referee then lost its disk. The worker served only its new stage's steps, and
   deleted the old ones two steps later. At the end 61 audits were stuck at `missing_step`, with 1,084 credits in escrow.
   It now keeps and serves a former stage until those audits close. The first regression test passed without the fix,
   probably because other replicas had pinned the same steps; it now asks the moved worker itself.
2. **Testbed workers imported torch after they had registered (fixed).** They were silent for 12 s after each restart, and
   three forfeited credit in `cheaters`, whose deadline is 25 s. Two repeats had no such forfeit. `join` imports torch earlier.
3. **`check` counted more saved hops than ledger rows (no fault).** It was first seen after a restore, which was not the
   cause. A hop is saved but `undelivered` if less than half of its contribution arrived, and then has no row. `check` now
   prints that count, and the numbers add up in every run.
4. **A crash costs an honest aggregator that duty for 256 steps (open).** It happened in 7 of 23 runs, up to 5 times in a swarm
   of 15. It costs no credit, but concentrates aggregation after a power cut.
5. **A worker cannot start on a full disk (open, as before).** It exits with a clear error, and the testbed does not start
   it again. That caused an 86 s gap in `power_loss`, and ended seed 31002 at step 4.
6. **Forged hops can become final.** In one of three runs of `cheaters`, 7 unsampled hops of `false_loss` and `skip_layers`
   did: 0.68% of final credit. At its `audit_rate` of 0.2 the escrow is ten credits. Rule 5 bounds only the expectation.
7. **Missing pairs are 3.3 to 19%** at a fault every 20 s, so most runs miss the target of 5% at that rate.

## Fourth check, before 0.3.0

This check, again independent of the code's writing, covered every changed test and checker rule since ce15deb, and then ran swarms.
All figures are **measured**. The local swarms shared five cores of one busy machine with each other and with tests, so no duration is a benchmark.

### Were fault tests weakened?

| Change | Verdict |
|---|---|
| The planted `fencing` bug also accepted any `KeyError` | **Weakened; restored.** The oracle now reports a second open lease at its commit, and the test expects a violation again |
| The omitting aggregator rotated modulo 7 instead of 8 | **Weakened; restored.** The old workload failed, and both now run. Omitting one victim twice in a row costs the duty after 6 steps instead of 4, since the victim could have caused it |
| Seeds no longer had to give distinct logs | Restored |
| A flag discards optimizer state only in its node's stages | Looser, and justified: promise 4 names the node's own contributions and aggregates, and others' *unsaved* gradients. Others' saved gradients that crossed it stay in their momentum |
| `_check_offsets` skips an offset that an earlier header lists | As strict in expectation: that header's audit checks all that it lists, and the supervisor replays an unsubmitted header. An offset with a stale term now flags, which is new |
| Two escrow tests gained passes | Stricter: release now needs a later pass, a new test and a new checker rule cover that, and the old amounts are unchanged |
| A sample between steps holds work from the next step on | As strict: it was in that step's record before |
| Screens at every third step, for established nodes with short passes | Looser than before, but no promise needs a screen. The checker's limit of 8 steps for a gross cheat is unchanged |
| A vocabulary tile's alarm holds no save | Looser: the tile is still checked, but may be saved first. No test of the hold was changed |
| The first penalty for a withheld aggregate is 10 steps, not over 100 | Justified: a crash causes it too. It grows fourfold, so rule 3 holds |
| Log format 2 raises a stored `probation_audit_rate` to 1 | As strict: the test still compares every other key |
| The settlement's margin (60 s, was 120), honest penalties, size rejections, full-disk exits, phases, 60 seeds | Stricter |
| The emulation charges no thread hand-off up to 3 ms, and end stages at 100% instead of 158% | No fault test, but **the recorded baseline had neither**. It was undercharged for steps, updates and snapshots instead. The net bias is unmeasured |

Most new tests that use sockets, threads or an in-process simulation (not those of NAT or the dashboard) passed with 12 to 18 values of `PYTHONHASHSEED`, and the two new swarm tests
8 times in 8, all on overloaded cores. One test required an exact overlap of threads; it now requires the bound, and still fails without its fix.

### Method

As in the third check, every run went through `swarmpipe check` and `benchmarks/cross_check.py`. The latter now also follows rollbacks, the
lineage of optimizer states, outcomes between steps, the settlement, and the referees' and supervisor hosts' archives. It found each of six violations planted for these rules.
`benchmarks/random_scenario.py` now samples supervisor hosts, one to three referees, faults of both, the tile formats of `20b` and a rollback. In 60% of its runs,
`total_steps` can end training while the referees are frozen, followed by a power cut of the supervisor hosts.

### Results

| Code | Runs | Steps | Saved hops | Flags, all of cheaters | Rollbacks | Finished |
|---|---|---|---|---|---|---|
| Before the last fixes: seeds 42001-42022, 43001-43003 | 25 | 854 | 122,763 | 23 | 11 | 13 |
| 20ef8ea: seeds 44001-44006 | 6 | 253 | 33,100 | 7 | 3 | 2 |
| 908d367, one later fix of rounds: seeds 44007-44013 | 7 | 225 | 27,005 | 7 | 4 | 1 |
| 20ef8ea on 12 two-core machines: `scenarios/stress/lab_machines.toml` | 1 | 70 | 16,840 | 3 | 1 | 1 |

The generator changed between these rows, so only the seeds from 44001 on give the same scenarios today. Seed 42008 stopped at step 6: its rollback was
rightly refused while the leader was cut off from the referees. The 12 machines met a two-way and a one-way partition of a coordinator's machine,
and two real power losses of all machines. Their longest gap between saves was 17 s, and 1.7% of pairs were missing.

**Neither check found a violation of the five promises. Rule 5 was violated in two runs, and rule 3 in one.**

1. **Rule 5 does not hold for `inexact_accounts` (open).** In seeds 42015 and 44011, `partial_weight_gradient` ran on `torch_bf16`. Its update
   error was about 0.03 in the first, against a tolerance of 0.25. It passed its audits and got 2.7 and 4.8% of the final credit, and `check` exits with 1.
   No account is inexact by default. On the 12 machines the same cheat, in int8, was flagged in 6 s.
2. **A fetch flood starved its victim's hops (fixed in part; rule 3).** `URGENT_FETCH` had strict priority over `TENSOR`, so in seed 42002
   the victim saved no work for 110 s. Tensors now keep a third of the uplink. In one repeat the victim's hops completed, but routers
   later avoided it, and the flooder still has no penalty. A limit on fetches of one tile was rejected: other requests flood as well.
3. **One slow pass idled an honest replica for good (fixed).** My first guess, in seed 42003, was that run's download flood. The replica had spent about 0.6 s
   on its first passes, so its share of the window was near 0, and without passes the measurement never changed. A first-stage replica now feeds at least every third
   step. Later stages had the same fault through routing (seed 42007), and a router now forgets a report after ten steps.
4. **Optimizer state was reset in 20 of 38 local runs (allowed).** In the three runs that I traced, every holder was down, frozen or cut off at that
   cutoff. A round does not wait for them, so "lost every copy" includes an outage of seconds.
5. **One referee falls behind after an outage (open, as before).** In seed 44008, two honest nodes closed no audit in the last 33 s. Their credit stayed pending.
6. **Faults cost honest nodes duties, but no credit unless they stay away.** Most penalties were `missed_aggregate`. In seed 43003, three honest nodes lost their
   wiring for two steps after a partition or at a rollback. The four with void hops had been killed for good or wiped.
7. **`local --resume` on one of several machines skips an event that has only `at_step` (open).** The referees' planned freeze on the 12 machines therefore never happened.

Not run here: restores, upgrades, NAT and forwarders, large stages, `[emulation]`, and operator commands other than the rollback.
