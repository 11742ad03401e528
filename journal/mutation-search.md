# The production worker in the simulator, and the mutation search

All figures are simulated. CPU times are from one core of a shared AMD EPYC machine. Current results are in
docs/reference/simulation.md; journal/simulation.md describes the first simulator.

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

The open findings are in docs/reference/simulation.md. In three of the six seeds in which an honest aggregator lost its duty,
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
