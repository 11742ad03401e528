# Custody of the outer optimizer's state

**Problem.** In 0.2.0 one aggregator could commit to a momentum of RMS 1e9 and ruin the run long after its flag (loss 2.68
against 1.60). A flagged node's work stayed in the momentum. Any aggregator could restart a tile's state by saying that
it had found no copy. A backup every 16 steps, which nobody confirmed, gave 48 resets and 29 uncounted rollbacks in 730
steps with 50 faults.

## Who holds a state

| Option | Decision |
|---|---|
| The new aggregator fetches from the holders that the log names (0.2.0) | A failed fetch cannot be attributed: the aggregator or the source may be lying. It also delays the round |
| The same, but the log keeps the old root when an aggregator starts from zero | No free reset, but an aggregator can still discredit honest sources |
| The backup is confirmed before the commit | Puts 1.5 bytes a parameter on the critical path of every save |
| States are only pushed. Holders report their roots, the supervisor names the parent, and the tile goes to a holder | Chosen. A handover is a backup to the next owner, so there is one mechanism |

A backup costs 1.5 bytes a parameter divided by the replicas: 7.5 MB a step for `20b` with 167, beside 310 MB of
averaging. With 8 replicas it is half of the averaging bytes (measured: 6.2 against 12.1 MB), so it yields to tensors.
Targets rotate in a secret order. The two newest states are then on three machines, and a replica that refuses backups
fails with many senders, which tells it from a sender that withholds them.

## When a backup is sent

A backup in every step fits the target swarm's 167 replicas, but not the 8 of `emulated_20b.toml`, where it doubled the save
time. Backups are now *required* only as often as an eighth of the averaging bytes allows, and the others expire after a
step. A backup that takes several steps stays valid in the log for up to four. Its priority matters more than its cadence.
Simulated, one run each: six stages of that scenario for 110 to 130 s, with its churn and cheaters. Compare within each pair
of rows, since other changes lie between the pairs. Arrivals and cheaters differ between runs, which moves the goodput.

| Priority of backups | Median save | Tokens a second | Unpaid | Resets |
|---|---|---|---|---|
| That of averaging | 3.1 s | 2,367 | 7.1% | 3 |
| Bulk | 1.4 s | 2,694 | 2.3% | 10 |
| That of urgent fetches, which delays screens | 1.8 s | 3,107 | 2.9% | 2 |
| **That of ordinary tensors** (kept) | 1.6 s | 2,882 | 2.6% | 2 |

Bulk backups starve behind the tensors of a busy uplink, so even the calm twin had 8 resets. It now has 1.

With 22 restarts among 36 workers in 30 s, no state was reset and one tile went back one step (measured, one run).

**A smaller state failed.** Momentum at 4 bits and the residual at 2 halve the backup, and the emulator saw no clear cost
(1.368 against 1.372; 1.377 against 1.365 with another seed). Unit tests did. A 2-bit residual saturates, so the sum of
published updates drifts from the exact sum (error 0.26, limit 0.15). At 4 bits a momentum never decays, because a change
of a tenth rounds to nothing: a forged value was still half of the update after 40 steps.

## Why states were still lost

`emulated_20b.toml` lost 2 to 8 states in 480 s. The log of a simulation with 4 stages and three times its churn showed why.

| Cause | Fix |
|---|---|
| The embedding's and the head's state takes two or more steps to send. Each step queued another backup behind it, and the receiver refused any that was two rounds old. Those tiles never had a copy | A tile has one backup in transit, which the log names (`pending_root`). It gets as many steps as its size needs, and a replica cancels it once the log drops it |
| The leader moved an aggregator and its backup holder together | A move waits up to five more steps for a copy elsewhere, and a copy on a departing replica does not count |
| The backup holder and then the aggregator leave within two steps: 0.7 times a run (arithmetic) | The log also names the previous backup, which a third replica still has. It costs no transfer |
| The aggregator fails before the first backup after a start or a discard | None. The commit would have to wait for that backup, to protect one step of one tile |

Simulated, one seed: 2 resets in the first 25 steps before, and none in 79 steps after, with 28 departures and moves and
6 tiles that continued from an earlier state.

## States that were lost with every disk intact

After a short partition of the only coordinator, 16 tiles restarted from zero (measured). A calm pilot lost one state in three runs.

| Cause | Reproduced | Fix |
|---|---|---|
| A round started once three hosts had returned, and took their states for all that exist | Simulated with 8 replicas: 2 resets and 3 rollbacks after a partition of 6 s, and 2 resets after staggered restarts | The round waits for the log's holders |
| A replica that was suspended from storing, for late proofs, counted as no holder | With a scripted stage | Any replica serves a state. It is verified by its hash |
| One failed fetch gave up a state whose holder was suspended from aggregating | The same | Three rounds try it, unless over half of the stage is affected |
| That fix counted a round that an outage had ended as three failed fetches | By the same simulated partition, with other random draws | A fetch counts only if its aggregator kept its session |

The second and third need a state with one copy, which a replay by the referee leaves, and [pilots had many of those](pilot-saves.md). The pilot's own reset did not recur in two starved runs, so its cause is inferred.

| Option | Why not |
|---|---|
| Start from zero, keep the absent state in the log, and return to it | It never waits, but the tile has restarted all the same, and a state of four steps ago is hardly better than none |
| Wait up to three heartbeat timeouts for any holder | My first version. A review showed that one colluding pair could add 45 s to every step, and that ordinary churn takes both holders of some tile in most steps of a large swarm |
| Never wait, and give such tiles no update | After an outage that is most of the stage, which fails the round |
| **No update for up to three steps if at most a tenth of the stage is affected, and otherwise that wait** | Chosen. 5% of the workers hold both copies of 0.25% of the states |

At first that wait always lasted its 12 s, and the majority of a partition of 14 s saved nothing in a fault test. It now ends one timeout after the last replica has returned.

## States on the other side of a partition

A partition among the workers that outlasted that wait reset the tiles whose copies were all on the other side. Only the round's replicas counted as holders, although the others still had sessions with the supervisor.

| Option | Why not |
|---|---|
| Wait for the holders | Promise 5 requires the connected side to save |
| No update until they return | A side of three among ten lacks most states, for any length of time |
| The lab keeps every state | 1.2 GB a stage and step for `20b` |
| The aggregator asks the supervisor as its last hedged source | A slow direct transfer would add a copy to the same uplink, and a dial fails only after the round's deadline |
| **Every member with a session is a holder. If none may aggregate, the supervisor forwards the state** | Chosen. It reuses the referee's `ProxyFetch`, and a round permits each transfer once |

Simulated, 12 random partitions of 10 to 40 s in a stage of 7 to 11, with steps of 2 s:

| | Resets | Rollbacks | Steps during the partitions |
|---|---|---|---|
| Before | 14 | 13 | 70 |
| After | 0 | 0 | 79 |
| The other side also loses the lab, for 8 to 12 s: before | 5 | 10 | 33 |
| The same, after | 1 | 9 | 34 |

The last row is the gain of a second change: tiles whose holders have no session keep their state for three steps if they are at most 40% of the stage, and not a tenth. Pay is relative to the median contributor, so it does not fall.
Such holders cannot be told from ones that have left, so a longer absence still resets their tiles. A reset costs less than further steps without an update would, judging by [the discards below](#what-a-flag-discards).
Halves of a swarm of `20b` would send a quarter of the states through the lab once, 7 GB (projected).

The run of 10,008 workers lost one state. Its report has only the total, so the cause is not established. A third of one stage of 18 tiles fell silent for good, which takes both current copies of two tiles on average.

## Bounds

A fixed bound cannot work, because the honest magnitude grows with the swarm. The inherited momentum and second moment
are clipped to four times the RMS of the step's own gradient, with a floor for vocabulary tiles that saw none of their
tokens. Adam's momentum is also clipped element by element, or one value over a zero denominator takes the whole tile's
norm for about 175 steps.

## What a flag discards

A flag discards the states of the stages in which its node contributed, aggregated or held a state. The log keeps those
nodes since each stage's last discard, and the leader refuses a record that names an older state.

The first design discarded the states of **all** stages, because every stage's gradients depend on every node of their paths.
The promise excludes such gradients only while they are unsaved. Once saved, they have passed the screens of their cutoff,
they are in the weights, and in the momentum they lose a tenth of their weight a step. Emulated: 12 stages, 3 replicas,
100 steps, 1 + 0.5 bits, one seed.

| Lost states | Loss |
|---|---|
| None | 1.554 |
| All stages, at 15 flags an hour | 1.711 |
| **The node's stage** (kept) | 1.575 |
| A tenth of the tiles in every step restart from zero | 1.586 |
| The same tiles continue from the state of four steps ago | 1.580 |

The last row shows that an old backup is no worse than none, but hardly better. The rest of this section is about the first design.

At 15 flags an hour and 200 s a step, 56% of the steps start from zero, if every flagged node had saved work.
All figures are emulated: `tiny`, 8 stages, 2 replicas, 150 steps of 16,384 tokens, 1-bit published tiles as in `20b`,
`flags_per_step` of `benchmarks/convergence`. Seeds differ by about 0.02. Rows marked * were patches outside the package.

| Variant | No flags | 10% of steps | 56% of steps |
|---|---|---|---|
| 0.2.0's optimizer (every step discarded: 1.533) | 1.372, 1.354 | 1.390 | 1.484, 1.490 |
| **The average starts as a plain mean** (kept) | 1.347, 1.365 | 1.400 | 1.466, 1.474 |
| The same, with 65,536 tokens a step and 8 replicas | 1.260 | | 1.360 |
| The same, with 2-bit published tiles | 1.355 | | 1.439 |
| * A 1.4 times larger first step for blocks | | | 1.460 |
| * Half, or 1.5 times, the vocabulary rate while the state is young | | | 1.476, 1.467 |
| * A factored second moment as Adam's prior (0.2.0's optimizer) | | | 1.482 |
| * A higher outer rate; a lower local rate | | | 1.487; 1.497 |
| * Return to a state five or more steps old (0.2.0's optimizer) | | | 1.590 |
| * Aggregators rebuild the momentum from three steps of unaffected contributions; with 2-bit tiles | | | 1.401; 1.387 |
| * Contributors add 0.3 times their unaffected updates of three steps to the first contribution | | | 1.400 |

Keeping one part of 0.2.0's state, which the promise forbids, shows where the cost is: 1.397 with the blocks' momentum,
1.423 with the residual, and 1.440 with the vocabulary tiles' state.

So the discard costs about 0.11 nats at the target swarm's rate, and the kept change recovers 0.015 of it. The
later [rates](optimizer.md) roughly halve it.

- I expected larger steps to need no momentum. Four times the tokens left the cost at 0.10.
- I expected an older clean state to be better than none. It is much worse.
- **Keeping newcomers out of the momentum** cannot work at this depth (arithmetic). With 4% of the nodes on probation, a
  contribution of 24 hops over 24 stages avoids them all with a probability of 1e-10. It would need separate paths for
  newcomers, and would not help against a node that cheats after its probation.
- **Rebuilding** recovers 60%, because with 167 replicas a flagged node touches only 14% of the contributions and 4% of
  the updates; the emulation dropped 14% and 5% at random. With 8 replicas it touches nearly all. The aggregators' form needs
  tiles that stay with one owner, and audits that fetch four times the inputs. The contributors' form needs no extra
  byte, but lets a saved update enter a later step with a lower weight. That is what momentum does, yet promises 2 and 3
  forbid it as they are worded. It is the better design if they can be reworded.

## The rules of 0.3.0

Each tile has a momentum and an error-feedback residual: 1.5 bytes a parameter, or 3.5 in the embedding and the head.
Its aggregator signs the state's hash, and sends the state to a replica on another host in every step, if its uplink
allows. One backup in `state_backup_steps` is required. By default those add at most an eighth to the averaging bytes, which
for `20b` allows every step from 64 replicas on. A large one may take several steps. The supervisor names the state that each round starts from, and gives the
tile to a replica that reports holding it. An inherited state is clipped to four times the step's gradient before it is used.

| Event | The next step starts from | Counted as |
|---|---|---|
| The aggregator leaves | The same state, which it hands over | |
| It fails or leaves before its backup arrives | The newest state that one of two other replicas holds | `optimizer_state_rollback_count` |
| Every copy is lost | Zero | `optimizer_state_reset_count` |
| A node that took part in this stage's rounds is flagged | Zero, in all tiles | `optimizer_state_discard_count` |
| The operator rolls back | Zero, in all stages | |

## The rules of 0.6.0

A tile's momentum and residual are on its aggregator and on its auditor, which computes and syncs them too. The supervisor names the state from which each tile continues.
A new aggregator fetches it from the holder that uploads less, or through the supervisor if both are suspended or isolated. If that fails, the tile gets no update, and goes to one of them in the next step.
If over a tenth of the latest states are only on absent replicas, as after an outage, the round waits until none has returned for `heartbeat_timeout_s`, and at most three times as long.

A state has seven times the bytes of a contribution, so a tile keeps its auditor. In each step, a secret one in `state_backup_steps` of each aggregator's tiles, and at least one, gets a new random auditor instead.
By default, these transfers add an eighth to a round's bytes: `20b` redraws one tile in 8 with 6 replicas, and all with 45 or more.

| Event | The tile continues from | Report key |
|---|---|---|
| Its aggregator or its auditor leaves | The same state | |
| Both leave, or the aggregator leaves after a referee has replayed the tile | The newest earlier state that a replica holds | `optimizer_state_rollback_count` |
| Every copy is absent or withheld | The same state if one returns within three steps, which give the tile no update, and at most 40% of the stage is absent | |
| Every copy is lost, or unavailable for longer | Zero | `optimizer_state_reset_count` |
