# Who owns a supervisor's state, and the size of the control plane

**Problem.** All parts of a stage's supervisor got one `StageContext`, through which each could read and write eight pieces of mutable state.
A constructor did not show what a part depended on. Also, `coordinator`, `referee`, `runlog`, `ledger`, `replication`, `audit` and `store` had 18,677 lines, and the goal was below 15,000.

**Result.** The context is gone, which cost 263 lines. The goal is missed: there are 18,815 lines at 757ec63c, with the other changes of this release.

## Replacing the context

| Option | Outcome |
|---|---|
| A protocol for each part, over the same object | Not built. The state would be as shared as before |
| Every value as an argument, the clock, the generator and the effects included | Not built. A large part would have a dozen arguments, most of which nobody changes |
| `time.monotonic` as the clock | Not built. Deadlines are set and compared within one event, so the time must be constant during it |
| **An environment without any state of the supervisor, and each table as an argument** | Chosen |

`StageEnvironment` has what the driver supplies: the log's state, the secret, the clock, the generator, `send` and `emit`. Its fields are `Final`, so mypy refuses an assignment.

| State | Owner | How the others get it |
|---|---|---|
| Members and detached subjects | `Roster` | A read-only `Mapping`, or `Sessions` |
| The stages' statuses, and the time | `SupervisorService` | A read-only `Mapping`; a property |
| Offenses | `OffenseTracker` | An argument of the parts that report or query them |
| Sending weights | `StageWiring` | An argument of `describe_replicas` |
| The count of timeouts, and the latest aggregation's duration | `StageSaver` | Arguments of a `Round`, which returns its own figures |
| Lost claims | `PathCheck` | The supervisor adds them to the status |
| The typical service time | `PeerSelector` | An argument of `describe_replicas` |
| The layout | Nobody | It is derived from the log's settings. Before, only a change of a pass's settings refreshed it |

`Member` remains one mutable record. Each group of its fields has one writer, which only comments state. The supervisor still resets the `is_changed` of two parts and sets the saver's first cutoff,
and the scheduler gives a round's `TileReplays` three dependencies after their construction.

**Method.** Seeds of `sample_settings` ran before and after, and I compared the digest of the log, the count of each message type and the duration (simulated).
All were equal in 79 seeds for the context, and in 40 for the five later changes together. A first comparison of those differed in 14 seeds, because its baseline lacked two unrelated commits.
Ten steps of `ScriptedStage` with 150 members took 0.75 to 0.80 s of CPU time before the context's removal, and 0.74 to 0.78 s after it (measured, four alternated runs).

## Each change's lines

| Change | Lines |
|---|---|
| Explicit dependencies instead of `StageContext`: parameters, assignments and imports | +263 |
| `recent_senders` into `path_check`, `uplink_reports` into `stage_status`, `store/objects` into `store/base` | -16 |
| `pages` into `follower`, `receipt_check` into `replicated_log` | -16 |
| `announcements` into `messages`, `abandoned_updates` into `admission` | -15 |
| `backups` into the state, with one `match` of its entries instead of two | -14 |
| Two forwarding properties, and a tuple that repeated `LossPoint` | -12 |

A merge saves only a docstring and some imports. With all changes of this release, the modules fell from 138 to 128, and those under 60 lines from 34 to 26.

## What found nothing

I expected several hundred dead lines.

| Search | Result |
|---|---|
| vulture, and a scan for attributes that are never read | No unused function. One field of `Member` was unused |
| Line coverage of about 37 simulated seeds, and the tests in `coordinator`, `store` and `audit` | 93% of 13,028 statements ran. The missed lines that I read, in the supervisor and the store, serve real cases: revoked subjects, relays, files of several parts |
| Repeated runs of four or more lines | Mostly imports, signatures and field lists. The longest in the processes' logic is the four lines that open a lab directory |
| Code for earlier releases | `StepsSkipped`, the spellings of accounts, `pending_root` and the imported escrows all serve stored runs, which must open |

| Rejected | Why |
|---|---|
| `appeals` into `entries` | Built and reverted. A volunteer's commands then import the whole log format and the ledger |
| `decoding` into `entries` | It imports `storage`, which the reducers may not |
| `divergence` into `progress` | It reads `RunState`, which contains `Progress` |
| One function for the store's three reads of a large object | It is as long as the three copies |
| `period_ends`, `signups`, `optimizer_lineage`, `log_watch` and the reducers | Each has a job of its own |

`rollback` and `state_records` only extend the round, and could still be merged.

## What the remaining lines are

12,847 are code, 2,956 are blank, 1,740 are imports, and 1,272 are docstrings and comments. Each module counts for one mechanism, so the calls from other modules are not included.
The costs are by argument or from the linked entries; I measured no deletion.

| Mechanism | Lines | Cost of deleting it |
|---|---|---|
| Processes, sessions, elections and the leader's decisions | 3,043 | No run |
| The log: entries, state, reducers and copies | 2,709 | No run |
| Checks, verdicts and flags | 2,456 | Promise 4 |
| Rounds and the commit rule | 1,596 | Promise 1 |
| Holding and downloading weights | 1,308 | Promise 1; no worker could join late |
| Leases, wiring, grants and admission | 1,227 | Promises 2 and 3 |
| The store's interface, gateway, retention and S3 client | 1,189 | Promise 1 |
| Ledger, accounts and payouts | 1,013 | No pay |
| Tile replays | 363 | One aggregator could write any update, and states would have no second copy |
| The store on the coordinators' disks | 617 | Every lab, the demo included, would need an S3 service; [store](store.md) |
| Held-out loss and divergence | 566 | No loss curve, and no pause when a run diverges |
| Penalties and delivery weights | 557 | Seven of 144 workers that dropped microbatches left 39% of the goodput; [blame](blame.md) |
| Link surveys among workers and in the lab | 384 | Promise 5 under partial cuts |
| Choice of aggregators, and custody of optimizer states | 381 | An aggregator could reset a state, and churn would; [optimizer-state](optimizer-state.md) |
| Placement and rebalancing | 353 | Without moves, the weakest stage has 0.81 of the mean capacity instead of 0.93; [placement](placement.md) |
| Snapshots, encoded tables and the ledger's index | 275 | Each start and each statement would replay the whole log; [log-growth](log-growth.md) |
| Several referees | 256 | No step is saved while the only one is down; [referees](referees.md) |
| Screens | 196 | A gross forger works for 50 updates before its first audit; [screens](screens.md) |
| Matched edges | 167 | A node could send one result and commit to another |
| Path scores | 159 | Only the sample would find a forger that passes screens; [pathway-scoring](pathway-scoring.md) |

The last eleven rows have 3,911 lines, and 15,000 needs 3,816 fewer. The goal therefore costs nearly all of them, several of which keep a promise.
I would first measure the removal of path scores, and then consider requiring S3. Together they are 776 lines.
