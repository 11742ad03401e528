# Held credit, and a ledger of transfers

## Problem

In 0.5.0 a check had to end by a deadline, so silence became a verdict. Credit could be void for six reasons, `uncertain` or in need of review, and a node's
balance had 37 fields. The README listed 14 ways in which an honest volunteer lost pay, and each fix had added another exception.

## The rule

Only a flag or the node's own signed forfeit voids credit. An open check **holds** the stake that its node had at the opening, and all later credit, until it is answered.

## Why cheating still loses

Let a node with the stake `S` submit work worth `c`. It is checked with a probability of `p >= 2c / (S + c)`. Forging gains `c` if it is not checked. If it is:

| The forger | Its `S + c` | Pay |
|---|---|---|
| Answers | is void, by the flag | 0 |
| Forfeits | is void | 0 |
| Stays silent, or leaves | is held for good, and no payout covers held credit | 0 |
| Answers late | A referee replays the hash that it signed before the sample, so it is flagged | 0 |
| Waits for the finish, a restore or the end of its holding period | None of them closes a check | 0 |
| Returns under a new key | stays held. The new key has `S = 0`, so `p = 1` | 0 |

Its expected credit therefore changes by `c - p (S + c) <= -c`, exactly as when the deadline voided the stake. The formula never used the difference between void and unpaid.
The deadline only cost honest nodes their second chance.

The argument has three conditions.

- **The operator does not compensate held credit as a routine.** If a share `q` of it is paid, the change is `c - 2c (1 - q)`, which is 0 at `q = 1/2`. The manual says so. `admin compensate --all` omits checks in progress.
- **The forgery saves compute.** A strategy that does all its work and signs nothing false about it is paid at about the honest rate. Its damage is bounded by penalties, not by pay.
- **It is an expectation.** A forger that no sample reaches before the run ends is paid.

## Every strategy (simulated)

`python -m benchmarks.strategies STRATEGY --finish --scenario scenarios/pay.toml --start-s 30`: 3 stages of 6 workers and about 60 steps, at `audit_rate = 0.02`. One worker, or one pair,
cheats from 30 of 75 s on, and the run is then finished. Pay is final credit for each second of compute, over that of the stage's honest workers. It has one seed, except in the last three rows.

| Strategies | Count | Pay |
|---|---|---|
| Forge, and are flagged: `noise_activation`, `skip_layers`, `lazy_auditor`, `collude_adjacent`, `returning_cheater` and others | 33 | 0.00 to 0.02 |
| Avoid the check, and forfeit: `abandon_audit`, `vanish_when_audited`, `oversized_repair`, `unknown_path_node` | 4 | 0.00 to 0.01 |
| `withhold_evidence`: forges one tile, forfeits, and works on | 1 | 0.53 |
| Waste or delay without being paid for a forgery: `withhold_gradient`, `black_hole`, `late_gradient`, `flood_fetches` and others | 26 | 0.49 to 1.01 |
| Had no occasion to cheat: `corrupt_snapshot`, `zero_gradient_pay`, `duplicate_segments`, `empty_tiles` | 4 | 1.00 |
| `memory_fault`: one unsampled wrong pass | 1 | 1.01 |
| `restart_when_checked`, 6 seeds | 1 | Mean 0.17. One seed was never sampled, and had 1.00 |
| `bad_contribution`, 6 seeds | 1 | Mean 0.50: flagged in three (0.00 to 0.01), never sampled in three (1.00). In 0.5.0, it was flagged in one of two |
| `withheld_contribution`, 6 seeds | 1 | 0.69 to 0.90 |

In all 101 runs, no honest credit was void, and no flagged node had final credit for a forged hop. An `abandon_audit` that never forfeited, in a run of 100 s, ended with 342 credits held and 4 final.
The last three strategies compute all their hops, so they save nothing.

Three results were wrong at first.

- `resubmitted_update` showed a pay of 8.1. Its credit was that of its peers; the benchmark had read only the compute of its last session.
- `partial_weight_gradient` was paid in full for 352 "forgeries". With one slice of the weight gradient it omits nothing. With two, it is flagged.
- Two runs finished with 600 credits of an honest, connected worker held. Its check had opened just after the stage had reported itself settled. The leader now ignores a status that precedes the stage's latest logged checks.

## A check that an honest node cannot answer

After a restore that lacks later entries, the lost lab may have closed a check and let the worker delete its evidence. The same holds for an audit of 0.3.0 after an upgrade.
With the plain rule, such a check holds all of the node's later credit for good, and even a compensation pays only what has accrued so far.

| Option | Outcome |
|---|---|
| Cancel the check | Pays a sampled update that no check has passed in this log |
| Let a compensation close it | Every affected volunteer is unpaid until the operator acts, and a late answer can no longer convict |
| Detach the held credit from the escrow, and start a new one | Chosen. To a cheater it equals a new key. The detached credit returns if its checks pass, and otherwise needs a compensation |

## Transfers

Each change is a `Transfer(node, source, target, amount, updates, reason)`, and a node's totals change only by applying one. An upgraded log states the old releases' credit as such transfers, so no live rule knows an old reason.
The transfers are derived from the log and not stored, except those with a reason, which `ledger explain` prints. One transfer covers all updates of a node in a step, since an object for each would add 32,000 a step at the target.

CPU seconds on a made-up log of 4,008 workers, 50,008 nodes and 920 steps, 60 of them full (measured on one core of a loaded machine, alternately, three runs each):

| | 0.5.0 | Transfers |
|---|---|---|
| Applying every entry | 9.3 to 10.2 | 9.0 to 10.8 |
| Encoding 20 snapshots | 1.18 to 1.31 | 1.14 to 1.41 |
| The finish | 0.85 to 1.00 | 0.61 to 0.73 |
| `ledger export` | 1.19 to 1.42 | 1.22 to 1.60 |
| `ledger export --accounts` of a period | 1.13 to 1.37 | 1.15 to 1.58 |
| `ledger export --hops` of three steps | 13.4 to 16.2 | 13.6 to 13.9 |

Only the finish differs by more than the spread.

## An overturn is final

An overturned node could be flagged again, because its last update, or an unmatched pass, got a new routine check. Retiring its key would have been the simplest rule, but the manual lets it rejoin.
Instead, its statements up to the version of the flag get no check. Admission refuses every update that depends on them, so that they cannot be forged and paid.
