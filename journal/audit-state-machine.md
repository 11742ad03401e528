# The audit policy as a table

## Problem

Attacks on 0.2.0 broke the audit policy in six ways, and each was a state that nobody had listed. A node that sent
`Heartbeat(step=-1)` before a submission skipped screens and probation. An unanswered screen audited the next update
instead of the screened one. A branch tested a substring of a reason. A "withheld" verdict on a forged tile closed its task,
which released the save. Penalties lived on the session, so registering again cleared them. The policy was 962 lines of
conditions over about ten boolean fields of a task.

## The table

A task has a kind (audit, screen, spot check, recheck, second opinion) and a state (queued, peer, escalated, referee, closed).
`transitions.py` maps (kind, state, event) to the next state and named actions; a missing row is a `KeyError`, which ends the
process. Two properties became tests of the table itself: every report has exactly one row, and no report of a peer leads
to an action that costs the subject anything. The second one caught a row of mine within the hour.

| Option | Outcome |
|---|---|
| "Absent" and "overdue" as states | Not built. Both outlast assignments, so every state would need a copy of each. They are attributes that drive the deadline |
| "Dispute" as a kind | Not built. An audit can become one and must stay an audit |
| Actions as effects returned to the caller | Not built. The supervisor already has no I/O, and sends through a callback |

The code grew, to about 1,550 lines with the offense tracker. The gain is that the rules can be read, not that there are fewer.

## Resubmission without trusting the node

After a failover a worker submits its unsaved updates again, and may already have deleted the evidence of those that were not
sampled. 0.2.0 recognized this by the heartbeat, which the worker writes.

| Option | Outcome |
|---|---|
| Keep all evidence until the update is saved | About 1 GB more at `20b` (projected), on machines that have none to spare |
| Make the new rate never exceed the old one | The stake fluctuates and penalties arrive, so it cannot be guaranteed |
| **A clearance: a MAC of the update's id, sent when it is not sampled** | 16 bytes an update. Without one, the update is sampled with the same secret value, and the worker still has its evidence |

## Penalties

A penalty is computed by the supervisor, takes effect from its memory at once, and is saved in the next stage record with its
end step. Storing the result, not the offense, lets later releases change the durations without changing old logs.
Penalties end at a step, so a caller must waive one when no step could be saved otherwise. For the same reason, an exclusion
"until the next save" also has a time limit: steps without work are not saved, and after a power cut a whole small stage can be excluded.

Extending every penalty to the account would punish an account for its size, since slow links cause most offenses. A
penalty therefore covers the node and the account's later keys, and only repeats of what a crash cannot explain cover all of it.
A peer's report needs a majority of the accounts that could observe the offense, and never touches credit.

## What running it found

- **Audits starved each other.** At `audit_rate = 1` one node had 39 open audits and no final credit. A new audit took a free
  slot at once, while waiting ones retried every 0.2 s. In 0.2.0 this was the audit that "waits for 100 further updates".
  The oldest now go first.
- **A false alarm during a referee outage** excluded an honest node until the referee returned. Not excluding would let a gross
  cheater train through the outage. A second peer now replays exactly, and its pass lifts the exclusion but not the dispute.
- **A forfeited update was audited again** each time its node submitted it, and was then admitted. It is now refused.
- **The simulator found three ways to frame a screener:** a forged neighbour's receipt in the subject's record, a malformed
  latest pass whose dispute went to an honest update, and (by reading, after those) serving the referee but not the screener.
  It also found a crash on the report of an auditor that had just left, and a node that held a finish for over 120 s.
- **Rechecks after a failover.** Every auditor owed a recheck again, and every reopened audit went to the referee, which also
  kept working on the old supervisor's copies. The recheck rate now follows the auditor's escrow, the log has what a peer
  needs, and the referee merges a repeated task. These are tested for their logic; the backlog was not measured at scale.

An honest aggregator that crashes with a tile check open loses that duty for 256 steps (7% of the simulator's fault seeds).
Excusing a new incarnation would be a node's own statement again, and the duty is unpaid, so it stays.

## The policy of 0.3.0

### What is checked

| Check | When | What it compares |
|---|---|---|
| Screen at a cutoff | each replica, each step; with short passes, an established one after 16,384 tokens or 3 steps | 32 tokens of its latest forward pass and of one hop of its latest update, and one update tile |
| Random screen | every `screen_interval_hops` hops on average | 32 tokens of one submitted hop, both directions |
| Update audit | [at least `audit_rate`](../docs/design/verification.md) of the updates | the links between receipts, versions and dependencies; every backward pass; the forward passes of one secret offset; a secret quarter of the tiles (at most 16, from two secret matrices on a [large stage](../docs/design/large-stages.md)); one tile of an offset, or of each that the update lists |
| Tile check | `audit_rate` of the published tiles, up to 25% of a newcomer's, and any that points away from most contributions | the aggregate, the optimizer state, and a quarter of the contributions against their updates |
| Check of unsubmitted work | sampled from neighbours' records and audited offsets | one pass that its signer put in no update, or one update that it never submitted |
| Recheck | 5% of an auditor's audits, and more while its escrow is small | the auditor's witness: quantization residuals that only computing reveals |
| Storage challenge | each step | a Merkle proof of a random leaf |

Auditors are replicas of the same stage on another host and account; without one, the referee audits. A supervisor starts
at most 4 random screens and 24 screens at cutoffs a second, which matters only where a hop takes milliseconds.
Rechecks wait at the supervisor, with their evidence, until the referee has capacity: at most 256 a stage, or 2 for a large
stage. If one cannot wait, or its holder leaves, a later audit of the same auditor is rechecked instead.

`swarmpipe admin evidence RUN NODE` downloads the file behind a flag and replays it. The file holds the signed statements,
the tensors and the stage's weights.

### Audit rates

An update worth `c` credits, of a node with `s` credits in escrow, is audited at the highest of these rates:

| Rate | When |
|---|---|
| `audit_rate` | Always. 0 turns audits off |
| `2c / (s + c)`, up to `probation_audit_rate` | A new key's first two updates, about nine of its first hundred, and any unusually large update |
| 25% | For some steps after a small mismatch or withheld evidence |
| 50% | While the referee's [scores](../docs/design/verification.md) name the node |
| 100% | The next update after repeated unusual screens |

A failed or abandoned audit costs `s + c`, so each forged update changes its node's expected credit by at most
`c - 2c = -c`. That holds for any order and size of updates, for a new key, and just before leaving or the run's end.
It assumes that an audit finds the forgery; the factor of 2 leaves room for half of them to miss it.

### Results

`coordinator/audit/transitions.py` is the complete table.

| Result | Consequence |
|---|---|
| A screen raises an alarm | The referee replays exactly. The save waits up to `max(4 s, one step)`, at most three times a step and for two steps. After that, or if no referee is up, the node is a suspect |
| A screen is not answered | That update is replayed exactly |
| A peer's replay fails | The node is a suspect: it is unwired and its updates are left out until the referee decides |
| The referee is late with a dispute | Another peer replays it. If that passes, the node works again |
| The referee confirms | A flag: pending credit is void, and all unsaved work that depends on the node is dropped |
| It finds a small mismatch | That update earns nothing and enters no later step, and the rate rises. The third such offense flags |
| It refutes | The reporter is not paid. After one false audit or four false alarms, plus an allowance, it stops auditing |
| The node does not answer the referee | It is unwired and its credit is frozen, and void after `audit_deadline_s` |
| It replies without the data of an audit | Pending credit is void, and it loses its wiring for some steps. Its next updates, and those of its account's new keys, enter no step until an audit passes |
| It replies without the data of another check | It stops aggregating and auditing for 8 steps. Its own published tile costs 10, and each repetition four times as many |
| The referee is busy, behind or down | The audit waits, and its deadline stands still |
| The referee missed a step | It downloads the step from the audited node. If that fails five times, the credit is [unverified](../docs/reference/ledger.md) |

Samples, deadlines and penalties are in the log, without waiting for a step. A penalty doubles when its offense is repeated, halves for each 256 steps
without one, passes to the account's new keys, and for a repeated serious offense covers the whole account.

### Evidence

A worker keeps an update's evidence until the supervisor clears it or its audit is closed, and with it the steps that the
audit needs. It syncs a sampled update to disk at once, and any other that has had no answer for 5 s. A large stage
writes nothing else. A small stage also passes each update through the page cache, so that it survives a crash of the
process; those files are deleted before they reach the disk. A worker submits nothing without the space to keep it.

### Scores

After each step the referee scores the nodes. While a score raises an alarm, half of the node's updates are audited. Scores
never affect pay, and `probe_rate = 0` turns them off.

- **Paths.** A node raises an alarm if its paths rank high in loss, or have too many outliers, by 4 standard errors. Its
  paths are then left out for the other nodes. Besides the training losses, `probe_rate` of the leases carry tokens of the
  `scoring` split; a probe's effect is its loss minus the saved model's on the same tokens.
- **Updates.** Honest gradients of one stage share the covariance of their inputs. A node raises an alarm if two of its last
  12 sampled tiles lack it, as random, zero and copied updates do.
