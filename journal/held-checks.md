# One table for every check, and no deadline on pay

## The problem

0.5.0 treated silence as a verdict: a check that was unanswered for `audit_deadline_s`, or for 20 steps at the finish, voided its subject's escrow. The lab then had to
decide whose fault each silence was. That produced outage detection, departure tracking, probation, two kinds of deadline and `--force`, and still left 14 known ways
in which an honest volunteer lost pay. Four schedulers (checks, screens, tile replays and fallback replays) each assigned a verifier, timed it out and escalated.
A check had three phases and 29 fields, and `CheckTable` had 227 branches.

## The decision

A check closes only on a pass, a flag or the subject's signed forfeit. It has five open states (`audit/transitions.py`), and one driver runs all kinds through them.
A kind supplies only its assignment and the meaning of a result. Held credit pays a cheater what void credit paid it, which is nothing, so the escrow's bound is unchanged;
[held-credit](held-credit.md) has the ledger's side.

| Question | Options | Choice, and why |
|---|---|---|
| Does a reply without the evidence void credit? | As in 0.5.0; or it is silence too | Silence. Such a reply is unsigned, and an older copy of a directory sends one. That also removed the comparison of evidence ids at registration. The node stays paused, so its owner must either supply the evidence or forfeit |
| How many peers before the referee? | Two, or three attempts for a tile; or one | One. Each further draw was one more chance for a partner, and needed rules about whose audit is unpaid |
| Does a slow peer's pass count after the referee has the check? | No; or yes until the check is held | Yes. It was the only draw, and a tile's save would otherwise wait for a second replay |
| Does an unserved screen pause its subject? | After the peer's report; or after the referee's | The peer's; see the wrong guesses. For an exact check it is the referee's, since that replay takes minutes |
| A sampled statement of a node that is already absent | Open the check, which holds the escrow; drop it; or open it when the node returns | The last. A crash leaves many unmatched receipts, so the first would hold the escrow of most crashed and some drained nodes. The second lets a forger feign crashes |
| The last updates at the finish | From the log, for every node with recent work; or of the connected nodes | The connected ones. The log has no signed header, and a cheater can always drain. The header now travels in `Register`, which replaced a message and a wait |
| Where is an accuser's copy? | In its memory; pulled by the supervisor; on its disk, and stored by the referee | The last. A coordinator has no verifier code. The copy expires by steps, and no step is saved while no referee runs |
| An accusation that the lab loses in a crash | Reopen a check; or only replay the accuser's copy | Only replay it. The subject may have released that evidence, and would be held for good. The assignment's seed authenticates the task, so the accuser cannot invent a plan |
| Who is paid? | Only audits of sampled updates that the subject cannot have provoked; or every replayed hop | Every hop. Screens have no attestation, so paying them would pay for passing them unseen. Tiles and contributions compute no hop |

## Wrong guesses

- I first paused a subject only when the referee's screen had timed out too. Five forgers that served nothing then worked for four steps each, which cost 24 stages 0.058 nats (simulated; [suspect-waits](suspect-waits.md)). The peer's timeout now pauses them, which costs 0.034 nats against the same commit's control (3 seeds). That still exceeds the goal of 0.02.
- I let a paused node keep auditing. It then earned 42 credits in 20 steps while it refused its own check (simulated). Audits are work too.
- I dropped the rule that a party to a dispute cannot accuse. One false accuser then paused two aggregators in one round, since tiles are assigned before any result.
- The finish first waited for every open check of a connected node. A node with 20 stalled checks multiplied that wait. It now stops waiting for a node once one of its checks has failed on both of the referee's routes.
- I expected to keep the check of conflicting receipts from the step of a failover. An earlier supervisor can have released their evidence after a flag, and without a deadline that would hold an honest node for good. They are no longer checked, which leaves one step after each failover.

## Results

`audit/` and `coordinator/audit/` have 1,962 lines instead of 2,587. Other jobs loaded the machine during every run below.

| Test | Result |
|---|---|
| `simulate.py seeds`, simulated, with crashes, partitions, outages of the lab and finishes. No honest credit may be void, and held credit must be released when its node returns | Seeds 100 to 299 passed before the new commit rule, and 300 to 449 with it |
| `simulate.py honest`, simulated | 200 of 200 runs passed, the last 60 at ea47c333 |
| 14 real workers at `audit_rate = 0.3`, with kills, restarts, a partition, a power cut and a finish | No violation and no void credit. The finish took 6 s. Three killed workers had 200 credits held; they returned after the finish, answered and exited in 2.4 s, and all 5,591 credits were final |
| The same with three coordinators | No violation and no void credit, and a finish in 6.5 s. The return after the finish was not run |
| The reports K11 (a feigned crash) and K24 (a crash loses a dispute), on real processes, two runs each | The forger was flagged and had no final credit |
| The referee's share of exact checks in `scenarios/strategies.toml`, simulated | 5%, against 3% in 0.5.0. On a starved machine, with real processes, it was over half |

## What remains

- Neither the seeded search nor these runs include a restore. After a restore that loses steps, only `admin compensate` pays the credit that was held before it.
- The checks that wait for an absent node's return are in its supervisor's memory. A failover drops them, and until then they are never pruned.
- Screens, tiles and contributions are unpaid duties.

## A subject that serves its auditor nothing

In fault seed 25, a forger answered no check. It kept working during its auditor's timeout and then the referee's, and so entered eleven steps, against the checker's limit of eight (simulated).

| Option | Outcome |
|---|---|
| Pause the subject whenever a peer reports that it was not served, as for screens | The seed passed, but one false report then pauses an honest node at once, which two tests forbid |
| **Pause it only if that report comes after the check's whole timeout** | The seed passes. A subject that refuses just before the timeout, or serves slowly, still gets the referee's too |

The change exposed an older fault of the routers. A replica whose last acknowledgement named a long queue got no further microbatch, so that report was never replaced.
A reported wait now expires after ten steps, like a reported service time.

## The rules of 0.6.0

### The life of a check

Every kind of check follows one table, `audit/transitions.py`.

| State | Event | Next state |
|---|---|---|
| With a peer | It passes | Closed, unless a second replay is sampled |
| With a peer | No result, or no eligible peer | With the referee. A subject that did not serve its screener is paused meanwhile. So is one that did not serve its auditor, once the check waits after that attempt's timeout |
| With a peer or the referee | A replay fails | Disputed |
| With the referee, disputed or held | The referee passes it | Closed |
| With the referee, disputed or held | The referee convicts | Disputed, until the log has the flag |
| With the referee, disputed or held | No referee answers | The same: a fault of the lab only means waiting |
| Any | The subject does not serve the referee, or is absent for a timeout | Held |
| Held | The subject signs a forfeit | Closed, and the escrow is void |

A node with a disputed or held check is **paused**: it gets no work, and its own updates wait. So is one whose open checks of passes exceed six steps' updates, unless they wait for the lab.
Nobody else waits for it. A paused node keeps its place among its invite's machines.

The referee gets one check of a subject at a time, besides disputes, because a second one would time out behind the first one's evidence. A stage gives it six routine checks, and the others wait at the supervisor.
A check whose peer is busy waits for that peer, unless the referee can start it at once.

A held check outlasts restarts, restores and the end of the run. The referee tries again whenever the subject is connected, alternately on its own route
and through the supervisor. Only `join --forfeit-audits` signs a forfeit, and only after the node has failed to supply the evidence.

| Kind | What is replayed | In the log |
|---|---|---|
| Update | All its passes, and the update | From before its first attempt |
| Pass, contribution | One statement | The same |
| Screen | 32 tokens of a pass, approximately. It finds gross forgeries in seconds, where a check at `20b` takes minutes | Only if it does not pass |
| Tile | Every aggregation, before it is saved | If it is omitted or sampled |

A screen convicts nobody: after an alarm or a silence, an exact check continues in the same state. With experts, it excuses the error that near ties of the router can cause. A screener whose alarm was false gets no screens for 256 steps.
An auditor earns the price of each hop that it replays. Screens, tiles and contributions are unpaid duties, like aggregation.

A check of a node that is already absent opens when the node returns, unless a replay has failed or the node has signed two gradients for one hop.
Leaving therefore evades nothing, and holds only what was being checked.

### Evidence and crashes

A cheater would always crash when a forgery is checked, so no crash excuses missing evidence. A worker syncs the evidence of each statement before it sends it,
and keeps it, with the saved steps that it names, until its supervisor releases it. At `20b`, this wears the disk.

That evidence is only what cannot be recomputed: the inputs of passes, and offsets. An update's tiles, which the check of a contribution reads, stay in memory.
After a crash the worker replays the update's passes to serve them, and the check waits meanwhile. A forged update has no such replay, so its check stays held.

An auditor keeps the evidence of a failed replay on its disk for 32 steps. The referee fetches that copy first, and puts it in the store if it cannot judge it at once.
A forger that leaves is therefore still flagged, and it cannot forfeit that check during those steps.
