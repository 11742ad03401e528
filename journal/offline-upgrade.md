# Converting a stopped run once

## Problem

Up to 0.5.0, [every read converted old entries](log-migration.md), and the live ledger replayed old rules: a subclass for 0.3.0 and earlier,
and several fields that meant "0.4.0 wrote this". 0.6.0 changes the rules of credit again, and moves the log and the weights into a store.
Labs have paid from the old balances, so every balance, hop row and closed period must stay equal.

## Options

| Option | Outcome |
|---|---|
| A third set of rules in the live ledger | Not built. It would keep all that 0.6.0 deletes: deadlines, void reasons, and a restore that changes credit |
| Start the new log with a snapshot of the state | Not built. Periods and hop rows need the history, and the state's encoding, today a cache, would become a stored format |
| Keep the old log beside the new one, for reports | Not built. Every report would need two readers |
| **Rewrite the log, and state the old credit as transfers** | The live ledger has one mode in which it derives no transfer. The old rules are 470 frozen lines that only this command imports |

`CreditImported` precedes the entry that caused its transfers, so it lies in the same period without being atomic with it, and can be split at the size limit.
Step numbers that old restores skipped stay skipped (`StepsSkipped`), because paid rows name them.

## Open audits

| Option | Outcome |
|---|---|
| An open check without a task, as first planned | A stopped 0.5.0 run had 20 open checks among 12 nodes (measured). Each holds all later credit too, so nearly nobody would ever be paid again |
| Hold the present escrow until a compensation | The operator must judge every volunteer without evidence. It remains for 0.3.0 and earlier, whose work cannot be replayed, and for backups, which lack the public key of the lab's signed statements |
| **Hand the checks over with their tasks** | The arithmetic and the workers' evidence files are unchanged since 0.4.0. On real processes, all 69 checks of three runs were answered, and no credit became void (measured) |

A routine check whose evidence was only in memory is dropped, as the worker's restart did in 0.5.0.

## Several machines, and interruptions

Each machine could convert its own directory, but the coordinators' archives differ in length, and the weights are on the referees. So one command sees all directories.
It needs no etcd: no process acted on an entry before its own archive had it. That requires every coordinator's directory, since only the leader may have the last entry.
The new log uses another prefix in etcd, so the old one stays usable.

The new files are staged beside the old ones. Then all directories lose their `run.json`, before any gets the new one.
Otherwise two old coordinators could train on after an interruption, and a repeated command would complete an outdated conversion.

## Evidence

- 0.5.0 and 0.3.0 wrote 398 made-up logs with all kinds of events, 90 of them by both releases in turn. Every export was equal after the conversion: 12,582 of the first 308 logs, and all of the others (measured). 38 logs are a test.
- A test kills the command before each of its more than 40 moves.
- A synthetic log of 3,000 steps, 64,008 nodes and 15,005 entries took 207 and 216 s on three shared cores, with 0.6 GB of memory (measured). Most of that was the synced writes of 94,500 objects.
  A step of 4,008 workers takes 0.20 to 0.24 s of CPU, and up to 0.6 s with the garbage collector's default threshold (measured). 50,000 such steps would take about four hours (projected), plus the copy of the weights.

## What failed

- Workers keep a receipt of the latest step, which names its records by hash. The conversion changes those hashes, so the first returning worker proved that the lab had lost a step, and the coordinator exited.
  Only a run with real workers showed it. The receipt's key now depends on the log format.
- A backup and its lab get different logs, since each import ends at its own last entry. A restore took the lab for another run, and did not fence it. It now recognizes the lab by its authority.
- The first version left the archives without a snapshot, so each process would have replayed the whole log at its first start. The verification now saves them on its way.

## The rules of 0.6.0

An upgraded run keeps every balance, row and closed period, with the void reasons of its release: `expired`, `unverified`, `restored`, `mismatch` and `waived`.
Every form of `admin compensate` pays what is `unverified` or `restored`, and `--node` also what is `expired`, or what that release had marked for review.
Credit behind an audit that this release cannot replay is held until it is compensated. A period may start, but not end, at a step number that an earlier restore skipped.
