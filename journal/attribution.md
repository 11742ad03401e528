# Attributing the damage that only one peer sees

## Problem

The [seeded search](mutation-search.md) and the [independent check](independent-check.md) left about a dozen faults
against rules 1 and 3. Most have one shape: two nodes disagree, one of them lies, and the supervisor saw nothing. The
old answers were a vote, which a cheater avoids by choosing few victims, or a penalty for both, which frames the victim.

Three answers cover them, in this order of preference:

1. **Make it provable** with a signature, and penalize on one report.
2. **Count distinct parties.** A liar meets many honest nodes, and an honest node meets few liars.
3. **Separate the pair**, which needs no verdict and stops the damage.

## False paths and forks

A receiver checked only the first and the last two ids of a path. Nobody could tell who had changed another one.

| Option | Cost for each hop | Why not |
|---|---|---|
| Show the predecessor's receipt too | One verification | Two adjacent colluders still forge any path, and could then invent forks that frame a third node |
| A keyed hash for each node, checked by the supervisor | About nothing | A false tag names two suspects: its author and the next node |
| Carry all earlier receipts, bound by a hash | No signature, about 300 bytes a stage | It changes the stored receipt, and is 3.6 KB on average in 24 stages, beside a `tiny` activation |
| **Sign the path, the successor and the earlier signatures** | One signature, one verification, 64 bytes a stage | |

Each node verifies its sender's signature and then signs it, so the last false one proves that the next node skipped the
check, whoever colludes. The supervisor verifies one claim in eight, and every duplicate or impossible one. An unknown id
is judged two steps later, because the supervisor may lag the log.

The same signatures show where two claims of one lease part. That node is not always guilty: a successor that refuses
a microbatch and still forwards it makes an honest sender try another. A sender is therefore penalized only if no half
of its successors explains its forks, and a successor only if most of its predecessors fork through it. Copies that meet at a
later node never reach the last stage; enough others do.

## Invalid messages

A longer lifetime of votes had not fixed the invalid `Repair`s, because they reached two of four successors. Now a
signed receipt that no correct node can produce is proof. For unsigned faults the receiver refuses the sender for 4
steps, doubling, and repeats its vote meanwhile. That made false rejections expensive, so the one known source had to go:
a tensor of other settings is now refused without blame, and the simulator's excuse for it is deleted.

## Omissions, restarts and crashes

- An isolated omission counts only against a node that has more other parties than 10% of the contributors, and only for
  each new party. A pair that keeps failing is no longer awaited, since the grace period was the real damage. No node is
  in more than 10% of such pairs; otherwise an overloaded stage would stop waiting for everyone.
- Registering again is something that the supervisor sees itself. Three restarts, less a quarter for each step, cost
  aggregating, holding and wiring for two steps. That also ends the repeated rounds of an aggregator that is one of three hosts.
- Detecting a crash is useless, because a cheater can fake one. The first lost tile now costs 10 steps instead of 256 (8 was one too few for the checker in 1 seed of 1,000), each
  repetition four times as many, and a quarter of the node's tiles are checked meanwhile. The level no longer adds up over an
  account, whose machines share their power cuts.
- An aggregator could stall a tile check for three steps and then withhold without blame. Its evidence is now pinned.
  The first version forgot the terms of the aggregator's own contribution, and penalized seven honest nodes in a real swarm.

## Outcomes between steps

`AuditsRecorded` now also carries penalties, samples and mismatches during training. Passes stay in the stage record: they
pay, so they must count once, and the settlement's guard (the sender has seen every entry) would starve behind leases. The
other three are idempotent within a step. Samples wait `max(1 s, step / 32)` to share an entry, and most pass before that.

## Slow evidence

Counting all time of an audit in the settlement would void honest credit when the referee is the slow one. The verifier
reports how long it waited for downloads beyond 2 s and 2 Mbps, and only the referee's figure counts. A peer's only moves
that holder's audits to the referee. Moving all audits there after a quarter of the deadline made an honest backlog wait for one machine.

## Why 0.68% of one run's final credit was forged

An update left escrow after `2 / audit_rate` later ones. A node that forges everything stays unsampled that long with a
probability of 1 / e² = 14% at 2%, and 11% at 20%. Short runs at the default rate never get that far, so only the stress run,
with an escrow of ten updates, showed it. An update now also waits for a pass of itself or a later update, which such a
node never gets. A node that forges a fifth of its hops still gets some paid before its flag; it loses its escrow for that.

## What the simulator finds without each fix

`python -m benchmarks.reversions --scripts-only`, simulated:

| Reversion | Seeds to detection |
|---|---|
| `duplicate_forward`, `oversized_repair`, `abort_and_reconnect`, `omit_contribution` | 1 each, among those of its strategy |
| `restarted_worker_is_idle` | 2 |
| `audit_expires_early` | 25 |
| Equal hop prices | Not found in about 100: the stages of the minimal model cost the same. A ledger test covers it |
| `slow_evidence` | Not found: a seed has too few open audits. A scheduler test covers it |

## The failures of 97,300 seeds

As they stood before this entry, which closes the open ones:

| Seeds | Finding | Now |
|---|---|---|
| 74 | An oracle's own error | Fixed |
| 11 | A late request of a killed process made the supervisor refuse the restarted worker | Fixed |
| 5 | A last-stage replica aborted nearly all its microbatches without a penalty | Fixed |
| 3 | A partition of the supervisor reset optimizer state | Fixed |
| 3 | A deposed leader rejected the referee's flag request as invalid | Fixed |
| 1 | An honest worker divided by a round trip of zero | Fixed |
| 9 | An aggregator that registers again restarts over four rounds of a step. In the seed examined, it was one of the last three hosts | Open |
| 6 | A cheater's false statements in a round cost an honest node the duty of aggregating for 10 steps | Fixed for a `state_root` of another size. Open for an isolated omission, which counts against both sides |
| 3 | A penalty is lost if its supervisor fails before the next stage record is saved | Open |
| 1 | A replica that aborts its microbatches reset its record of losses by reconnecting in every step | Fixed after `5bc8011` |
| 1 | A supervisor with a full disk missed a change of settings, and penalized honest senders for 3 steps | Fixed after `5bc8011` |
| 1 | A node sent an invalid `Repair` in each of seven steps without a penalty. Each was refused, but a penalty needs reports from a majority of its successors within four steps | Open |
| 1 | A node that delays every reply to its audits delayed `admin finish` beyond its deadline | Fixed for replies that time out at the referee. Slow replies within the timeout still delay it |

With the fixes, at `5bc8011`, seven batches of 600 new seeds passed. An eighth was stopped early, with one failure of the
open `Repair` kind.

## The cost of screens, and holds without a referee

Measured with `scenarios/trust.toml` and its calm twin. A screen of `tiny` costs about 1.3 ms, nearly all of it fixed, which
is 180 tokens of a hop. Shorter steps raised screens to 6.7% of compute in one overloaded calm run. A node with 20 saved
updates and no cause for suspicion is now screened after 16,384 tokens or three steps, which gave 1.5 to 2.1%. The price is
that such a node's gross cheat can enter two steps. Long passes, and so `20b`, keep a screen at every cutoff.

While the referee was down, each alarm held saves for a verdict that could not come: 17 s in one run. The suspect is now
excluded at once, and a peer gives the second opinion.

| | Steps, faulty | Steps, calm | Loss ratio |
|---|---|---|---|
| With holds | 87, 86, 86 | 112, 130, 127 | 1.059, 1.029, 1.066 |
| Without, and with other changes to the pipeline | 77, 104, 106 | 132, 142, 124 | 1.094, 1.054, 1.026 |

The gaps during the outage are gone, but the limit of 1.05 is still missed in two pairs of three. Each run had its own virtual
machine, and the first faulty one took 49 s for its first ten steps, before any fault, against 22 to 34 s. The rest is the power cut:
a gap of 10 to 14 s, and then about 25 steps at up to twice the usual interval. Those are a fifth of a run of 240 s. In the slow
run, `padded_update` and `forged_momentum` made no dishonest operation.
