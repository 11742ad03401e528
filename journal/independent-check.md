# Checking the promises independently

`swarmpipe check` was written with knowledge of the implementation, so it can share its blind spots. The checker in
[benchmarks/independent_check](../benchmarks/independent_check) was written from the design's five promises, the manuals
and the recorded files. Implementation code was read only afterward, to fix findings. All figures are **measured** with
real processes on a shared AMD EPYC VM, two to five cores a swarm, so every swarm was short of CPU.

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

Not checked here: unpredictability of draws, tensors of local weights, loss of optimizer state, `join` and its caps,
restore, overturn, revocation, NAT, the dashboard, and every speed or loss figure.

## Results

| Runs | Commit | Five promises | Other findings |
|---|---|---|---|
| 13 of the written scenarios and 64 random ones | several, up to dd0cc1b | No violation in 76; one aborted at its start (finding 2) | 1, 2, 4 to 8 |
| 12 machines | 923cf94 | No violation in 69 steps and 36,882 hops | 3, 8 |
| Final: the 8 written scenarios, and random seeds 85000-85003 and 85006-85009 | 084a222 | No violation in 1,028 steps, 123,684 hops, 7,774 holders and 31 flags | 5 |

The 12 machines had 70 to 90 ms round trips and 40 Mbps links; one had 130 ms of delay, 10 Mbps and 0.5% loss. They met a
two-way and a one-way partition that each cut off the leader and half of the workers, and two power losses of all machines.
After each loss, the latest announced step was on three hosts in every stage. A step with work in all stages followed each
fault within 24 s. `plant.py` plants 17 violations, and the checker finds all of them.

## Findings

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
8. **Smaller ones (open).** With uneven machines, 3 to 15% of `(batch, stage)` pairs were missing in the first seven runs,
   and 18% on the 12 machines; the target is 5%. A coordinator with a full disk logs a traceback for each lease request.
   `report.json` takes step times from the leader's wall clock, so skewing it gave -7,153 s.

## Where the checker was wrong

Each of these first appeared as a violation. The raw events decided it, and the same recording was checked again.

- A worker records the last backward passes of an update, and sometimes its drop, on the other side of `update_lodged`.
  Strict order matched hops to earlier attempts, which looked like 16 steps of staleness.
- The referee can record a second, unpaid pass of an audit. The rule now covers paid passes.
- A false accusation of a node that cheated later looked like an ignored audit. The rule now needs an honest auditor.
- Wiped holders may pause the run, and a status that says it may be out of date may be.
- One planted violation was missed: deleting the drop events changes nothing, because the next step resolves the same
  updates. It was replaced by updates that stay held.
