# The production worker in the simulator, and the mutation search

All figures are simulated. CPU times are from one core of a shared AMD EPYC machine. Current results are in
docs/reference/testbed.md#the-simulator; journal/simulation.md describes the first simulator.

## The problem

The first simulator ran the production coordinator against model workers, which were truthful and had no tensors. It
passed 13,000 seeds on a release in which one worker could get seven honest ones flagged, stop all saving, or be paid
for invented hops. All of those faults lay in code that it did not run, or needed a message that no model worker sent.
The model worker also had to follow every change of the protocol.

## Where to cut

| Option | Assessment |
|---|---|
| Drive the worker's state machines from a simulated driver | Fastest, but the drivers, the evidence store and the verifier stay untested, and the driver follows every internal change. Not built |
| A stand-in for arithmetic, such as hashes in place of tensors | Arithmetic is about a fifth of a seed's time, so it gains at most that. It would replace the codecs, screens and replays, where two of the faults below were. Not built |
| Run whole processes, and replace only the clock, randomness, threads and sockets | Chosen: 2.0 s a seed when it was first run, against 0.2 s with model workers |

The first simulator had rejected the third option because workers "need torch and threads". The threads turned out to be
one loop around a queue, which runs unchanged on a greenlet, and a model of width 32 computes a hop in under a
millisecond. The profile is flat: compute jobs take 18%, other threads' functions 13%, switching between simulated
processes 6%, and the rest is the production code's own messages and tasks.

Three choices kept the coupling low while the pipeline, the audits, averaging and the executor were all rewritten:

- **Replace by identity, not by name.** Every global of the package that *is* `time`, `random` or `Endpoint` is replaced,
  and so is each dataclass's default factory. A new module needs no entry. Three changes broke it: a new clock function,
  a new lock library and a new method of `Endpoint`.
- **Write a real run directory.** Nodes use real files and SQLite on a RAM disk, and the history has the testbed's format.
  The checker, the cheater strategies, the disk faults, the emulation and the report are then the testbed's own.
- **Model the transport faithfully.** The first network duplicated and reordered messages on purpose. With production
  workers that would report faults that TCP cannot cause, so duplicates now come only from retries and from cheaters.

Repeatability needed four more things: tasks and other objects hash by sequence number instead of by address,
`PYTHONHASHSEED` is fixed, the garbage collector is off (the evidence index holds weak references), and a killed process
keeps its objects until the end, so that no `finally` block runs as it would not after SIGKILL.

## How to mutate

- **Few fields, consistently.** A node that changes everything is excluded within a step and tests nothing more. A seed
  selects 0.5% to 6% of the keys, and keeps one operator for each, so that a lasting effect, such as a stall, can build up.
- **Observed values.** Random bytes fail the first hash check. The same field of another message passes more checks.
- **Three levels.** A change in transit tests receivers. A change at signing or in a committed blob is also served to
  auditors, and tests the verifier. The two framings of screeners below were in served evidence.

## What it found

None of these was on the list of known faults. A seed refers to the code at the time.

| Seeds | Symptom | Cause |
|---|---|---|
| 0.6% | A coordinator crashed | A recheck looked up the session of an auditor that had just left |
| 1 in 6,000 | Every supervisor crashed, again after each restart | A rollback to a step that was saved while the request waited entered the log without its roots |
| 2% | An honest worker crashed | A screen has only the first rows of a gradient, and scaled the empty later chunks |
| 0.5% | An honest screener lost all duties | It relayed a neighbour's receipt from the subject's record, and was blamed for its signature |
| 1 in 2,400 | An honest screener lost its audits for 256 steps | The subject served a false latest pass, and the dispute went to its correct update |
| 0.1% | An honest node's credit was void | After a restart it refused the referee until its Welcome arrived, which counted as withholding |
| 0.2% | Honest aggregators were penalized | They waited for a rejected contribution beyond the supervisor's deadline |
| 1 in 2,400 | An honest holder was penalized | An aggregator misdirected one tile and delayed its repair |
| 0.1% | No step was ever saved again | A stage with two hosts got no spare replica at step 0 or during a rollback |
| 1 in 2,400 | `admin finish` did not end | A node delayed each reply to its audits, which timed out one by one |
| 0.1% | `admin finish` did not end | A node earned a penalty with each heartbeat, and its stage's entries starved the other stages' |
| 1 in 3,000 | Batches were leased twice | The leader leased after training had ended, when all leases were closed |
| 0.3% | Honest neighbours rejected each other | They adopted a new microbatch size at different moments |
| 1 in 400 | An honest aggregator was penalized | The leader moved it during its duty |
| 1 in 4,000 | An honest first-stage replica crashed | It blamed the sender of a lease with tokens of new settings, and a lease has no sender |
| 1 in 13,000 | A forged update entered a step unsampled | Its node submitted it again after the forfeiture, but before the log had that |
| 1 in 13,000 | No step was ever saved again | The only spare replica was draining, and a drain ends at a later step |
| 1 in 13,000 | An honest node was excluded for two minutes | A reset lost the assignment that would have cleared it |
| 1 in 9,000 | A restarted worker was refused for good | The supervisor superseded it when it granted an incarnation to a late request. Only a registration does that now |
| 1 in 19,000 | A replica aborted 97% of its microbatches, and kept its traffic | Routers forgot losses within 30 round trips, which was as fast as they occurred |
| 1 in 32,000 | A partition of the supervisor reset optimizer state | All aggregators were barred for leaving, and barred nodes' states were not used |
| 1 in 32,000 | The referee's flag request was rejected | A deposed leader had not seen the node's admission |
| 1 in 97,000 | An honest worker crashed | A replayed gradient gave a round trip of zero, which is a divisor |

About half needed no cheater. The most productive oracle was the cheapest: an honest node must never reject an
honest node's message, and must get no penalty in a run without faults. It fires at the first wrong attribution, long
before a flag or a loss of credit would.

The open findings are in docs/reference/testbed.md#the-simulator. In three of the six seeds in which an honest aggregator lost its duty,
a cheater had signed a false `state_root`. The supervisor finds a tile's holders by root alone, so another tile's root
probably assigns an honest node a state that does not fit. That is not confirmed. A replica that reconnects leaves the
wiring, and `Router.set_successors` then discards its record, which probably explains the aborts that stay unpunished (seed 1040476).

## Scale

Production workers cost about 300 s of CPU a step at 1,008 workers, and 1,700 s at 4,000, where model workers cost 43 s.
The run of 4,000 therefore ended during its start, and steady state at that size remains unmeasured. Its model of width 32
also caused false screen alarms, and has 56 tiles for 167 replicas. Starting from a saved state past probation would
save the most time.

## Wrong guesses

- **Every honest worker should get work.** With a window of one microbatch, routing never needs the farthest replica.
- **One nominal rate for all seeds.** Calm seeds ran at 0.27 to 3.6 times it, so a threshold that passed them all would
  have missed a 90% loss in the fastest. The rate now follows the window, the chunks and the replica counts.
- **120 s suffice to finish a run.** The audits of an absent node stay open for 20 step intervals, by design.
- **Fourteen seconds suffice.** Five reverted fixes were not found in 400 seeds. Two reversions were incomplete, because
  the fix had two independent parts. The checker allows damage for six steps, which a seed rarely had, and a given
  scripted strategy was in only 0.4% of seeds.
- **The final disks show durability.** With storage proofs reverted, a false holder fetched the step after its commit,
  and the checker saw three copies. The disks are now read at each commit.
- **A calm swarm loses few microbatches.** With `max_staleness = 1` honest replicas drop over 20% as stale, which caused 68 false alarms.
- **A flagged cheater has cheated.** Its partner can sign with its key.

## Seeds to detection

`benchmarks/reversions.py` finds all 22 of its reversions at `3bb92a5`. The numbers are seeds to detection:

| Found by | Reversions |
|---|---|
| Faults, without a cheater | `no_state_backup` 8, `holders_on_one_host` 19, `power_cut_voids_credit` 37 |
| A mutating cheater's seed | `false_heartbeat`, `escrow_counts_updates`, `forged_momentum`, `flagged_work_in_momentum`, `record_majority`, `at_most_once`, `exclusion` and `flag_voids_credit` 1 each; `unknown_path_node` and `receiver_accepts_invalid_gradient` 2; `flags_are_committed` 14; `withhold_tiles` 48; `staleness` and `fencing` 54; `unjudged_audit_is_paid` 149 |
| The script for that attack | `withhold_evidence` 15, `padded_update` 44, `partial_weight_gradient` 70, `storage_proof` 88 |

## Seeds and oracles of 0.3.0

### What is replaced

| Part | In the simulation |
|---|---|
| Clock | Virtual. Each process has its own origin. The coordinators' 20 ms tick is 100 ms in seeds |
| Threads | The compute thread is a greenlet whose jobs take a random time, or that of the `[emulation]` table. Other threads' functions run after a delay |
| Network | A model of the transport: ordered connections, five uplink priorities, delay spikes, resets and partitions. No TLS, NAT, relays or download limits |
| Log | A model of etcd: compare-and-swap for a connected majority, lost replies, writes after their timeout, and compaction |
| Disk | Real files without fsync. A power cut truncates those that were not synced |
| Signatures | A keyed hash |
| Model | In seeds, width 32 with one or two chunks of 32 tokens |

### A seed

A swarm of 6 to 21 workers in 2 to 4 stages runs for 14 or 26 s with sampled settings. Then the faults stop, and the cheaters continue.

| Share of seeds | Cheaters | Faults |
|---|---|---|
| 25% | None | Always |
| 15% | One scripted [strategy](../docs/reference/testbed.md) | In 30% |
| 60% | One or two of `mutate_messages` or `mutate_and_forge`, which share their keys | In 30% |

**Faults** are crashes, power cuts, empty and full disks, freezes, clock skew, one-way and two-way partitions, volunteers'
stops and pauses, and the operator's rollbacks, pauses and changed settings. Each waits for one of 29 protocol phases.

**Mutation** (`testbed/cheaters/mutation.py`) takes its fields from the message types, so it covers a new message without
an edit. The seed selects a few fields and one operator for each: a bound, a neighbouring value, another node's id, or
the value that another message had. It applies at three levels:

| Level | Effect |
|---|---|
| Requests and replies | Any field, nested statements included, which are signed again. Whole messages are dropped, delayed, repeated, misdirected, replaced by earlier ones or invented |
| Statements, when they are signed | The change is also in the evidence that the node serves |
| Blobs, when they are committed to | Records, tensors and tiles have the root of their changed content |

### What is checked

[`swarmpipe check`](../docs/reference/guarantees.md) examines each seed's run directory. These oracles are added, for any strategy:

| Requirement | Oracle |
|---|---|
| No crash | No honest process raises an exception, in a handler or a task |
| Promise 1 | At each commit, the step is on three holders' disks and its records are on a majority of coordinators. Optimizer state survives the faults of any one worker |
| Promise 5 | Only the leader appends |
| Rule 1 | No honest node rejects an honest node's message. An honest node gets no penalty without a fault, never one that claims proof, and no first one above 10 steps, except for tiles that a partition withholds |
| Rule 2 | At `audit_rate = 1`, every saved update is sampled |
| Rule 3 | Within 120 s, three steps save honest work at 30% of the nominal rate, and every honest worker saves work. Without faults, losing 20% of the microbatches (45% if K is 1) brings a cheater a penalty. `admin finish` ends within 60 s of its deadline |
| Rule 4 | The held-out loss stays below that of a uniform prediction plus 1.5 nats |
| Rule 5 | No forged update passes an audit, and no hop with an open audit is final |
| Rule 6 | An honest node has no void credit, unless its disk was wiped or its power failed before it could sync a sample |

A seed is too short to measure expected pay; [verification](../docs/design/verification.md) derives that. `JoinRequest` is not mutated.

### Results

All figures are simulated. A seed takes about 3 s of one core.

**97,300 seeds** at commit `3bb92a5` ran for 754 simulated hours, with 222,000 faults, 829,000 saved steps, 42,000 flags and
1,561 different mutations. No honest node was flagged or lost credit, no saved step was lost, and promises 2, 3 and 5 held.
119 seeds failed, [for causes that are now fixed](attribution.md#the-failures-of-97300-seeds).

At `eb38d23`, 999 of 1,000 new seeds passed. In the other, a penalty ended one step too early, which is fixed.
[Verification](../docs/design/verification.md) lists what is not defended.

`benchmarks/reversions.py` reverts [fixes](mutation-search.md#seeds-to-detection) one at a time, and names a test for those that seeds cannot find.

**Scale.** These use the durations and sizes of `20b`, and churn.

| Workers | Commit | Emulated time | Result |
|---|---|---|---|
| `simulated_4000.toml`: 24 x 167 | `ca81c0f` | 12 min | Only the start: one step, and 42 gradient timeouts, in 43 CPU minutes |
| 4 x 167 | `a8b87e5` | 30 min | 87% of the nominal capacity, 5.3M tokens a step |
| 24 x 24 | `a8b87e5` | 55 min | 79% in the last three steps |

The smaller runs start with balanced stages and `probation_audit_rate = 0.02`. The checker was not run on these three.
