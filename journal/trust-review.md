# Attacks on the verification chain

**The problem.** [The chain](verification-chain.md) replaced a design that two reviews had broken. This review of its source looked for ways in which colluding workers are
paid for skipped work, frame an honest node, damage the model without a flag, or stall the lab.

**Method.** Figures are simulated, with the minimal model, two to four stages of three to six replicas, and one or two seeds. They show that a mechanism exists, and not
what it costs at 5% cheaters. No effect on the loss was measured, and figures for `20b` are arithmetic. Names in code font are testbed strategies.

## What broke

| Attack | Before | Rule | After |
|---|---|---|---|
| A first-stage node leases spare batches, an offline key signs zeros as their activations, and a last-stage node claims them | 59 of 67 got a grant, and the claimant passed its checks at `audit_rate = 1`. Only the offline key was penalized | A claimed path may contain only recently wired nodes | 0 of 67. If the key stays online, 8 of 168 |
| `pruned_weights_step`: the `sent` receipt of a forged update names a step that the referee has deleted | 17 forgeries and 7 alarms, without a penalty. The escrow became `unverified`, which the operator may compensate | A step far from the update's version is the subject's fault | The escrow expires, and the node is suspended |
| `empty_tiles`: an aggregator states for all its tiles but one that no contribution arrived | 4 of 32 tiles had no update in 40 of 40 steps, without a penalty | Every assigned tile is scored | Suspended after 4 steps |
| `decoy_check`: a node refuses all screens while it slowly serves the check of an honest update | 34 and 59 random updates until its exclusion, against 10 and 6 if it serves them | Each unserved screen opens a check | 15 instead of 59 |
| `inflated_offset`: an unsampled update is scaled by 10,000, and later passes are true statements about the resulting weights | Activations had a screen error of 1.0, and their checks passed | Offsets are clipped | The error is 0.56 to 0.64; see below |
| A suspect leaves the referee's requests open. At `20b`, a referee has one slot for disputes | A second forger was flagged after 113 s instead of 3.5 s | Retries after silence use a routine slot | 4.5 s; see below |
| A subject commits to chunks of 30 MB (without the simulator) | The verifier held 240 MB for 66,560 parameters. One offset of `20b` could have 30 GB | The layout bounds each download | Refused after the first chunk |
| A peer answers delay probes in bursts, with false timestamps (without sockets) | One of six peers lowered a worker's upload from 40 to 1.8 Mbps | The pacer keeps the probes that were sent last | 40 Mbps |
| A peer reserves subflows and never connects them (read from the source) | A few peers could take a node's whole limit | Reservations expire, and unaddressed peers share half of the limit | Not measured |

Two first fixes failed. The rule for pruned steps covered updates, but not the receipt that a screen selects from one. A shorter timeout for a silent suspect left the second
forger unflagged for 195 s, because its retries took the slot again.

Most of these have one of two causes. A failure that the subject can cause was attributed to nobody: a missing step, an unserved screen, an empty tile, an absent signer.
Or a value was bounded only by a sampled check, and not where it is consumed: an update as a term, a chunk's size, a probe's delay.

## The second list

| Finding | Rule | What is left |
|---|---|---|
| A clipped offset still distorted activations, and seven disputed passes were true | Block tiles are clipped at 3 times the terms' weights instead of 8. Honest tiles of `tiny` reached 2.1, and with 16 rows a tile, 99.9% stayed below 2.75 (60 simulated steps) | The forged term is found by its own sample, like any forged update |
| An offset's 32 compared tiles have a public seed | The verifier applies the clip to every tile | Grinding hides a quarter of the squared norm. Omitting the whole offset is legal and changes more |
| A feigned crash excused 37 forged gradients | A process sends one gradient for a lease, so no crash excuses one that its update contradicts | A forger that gives up its own pay is only suspended, for doubling periods |
| An unsubmitted receipt could declare `inexact` | Outside `inexact_accounts`, such a pass counts as withheld, and an honest worker refuses to start | |
| One task could name a manifest for every segment | An update names at most `2 * max_unsaved_updates`; worker and verifier call one function | |
| Half a contribution was paid in full | The price follows the delivered share, relative to 90% of the median | |
| Seven of eight claimed paths were not verified | All are, for one signature a hop | |
| A substitute could sign a source as any stage | A source goes to its signer's supervisor | A signer that is offline |
| A stage's only contributors got all its tiles after one timeout, and could then choose its root | Fewer than a quarter of the replicas need four timeouts | Promise 5 still lets three hosts save alone in the end |
| Screens missed `skip_layers` on untrained weights, which change their input by 3%, under 15% of noise | The screen also projects the claimed change onto the exact one: honest 0.90 to 1.17, skipped 0.14 or less | |

A slow subject at the referee and steps outside the pinned ones are covered by the deadlines of checks. A report that an honest inexact worker failed with `update_bits = 8`
could not be reproduced in 55 configurations.

## What held

- No attack got an honest node flagged or its credit voided, and none raised an exception in a coordinator or a referee.
- Honest trainers received tensors with scales from 1e-38 to 1e18, and changed their weights between segments, in three arithmetics and with kept or recomputed traces. In 171 of 700
  configurations, every pass stayed finite. All their 459 checks passed, with equal witnesses from an auditor and the referee.
- 5,000 forged optimizer states with extreme contributions, each aggregated three times, gave valid states and bounded tiles. This includes the preconditioner's sketch.
- Reading found no fault in these: a second sample of one update through resubmission, reused sequences or an old admission; the release of escrow; flags deferred until a commit;
  replaced gradient streams; old receipts of an honest node reported as consumed; false claims to hold optimizer states; and different verdicts of an auditor and the referee.

Failovers, several referees, changes of settings and moves between stages were read, but not combined with any attack.

## One aggregator can make the model diverge

In one run of `test_audits_convict_subtle_cheats` at 3b40b4f, `bad_aggregate` forged nine tiles, and the held-out loss rose from 3.81 at step 3 to 8.31 at step 8.
All other cheaters had been flagged by step 5. The run paused itself, so no further tile was sampled, and that node was never flagged.

Only one of its tiles was sampled, at a rate of 0.4, and `lazy_auditor` passed it. The attestation of a tile is unpaid, and was never sampled for a second replay. Now every attestation is.

Honest gradients partly oppose a forged contribution, but nothing opposes a forged tile, whose aggregator keeps it from step to step.

| Option | Result |
|---|---|
| Check every tile | It doubles the upload of contributions |
| Move tiles at every step | A flag would then taint every tile's state |
| Compare a tile with the replica's own contribution | A forger adds an orthogonal part |
| Bound each row, and clip vocabulary contributions by their median | Chosen. One row could have 16 times the bound, and one contribution 20 times its weight |
| Add the step's share of the weights and the loss's rise to the rate | With a linear term, noise in the loss had most tiles of a simulation checked, each with its contributions |
| The same with the squared rise, for one tile of each aggregator, without a block's contributions | Chosen |

In simulations at the default rates, one of eight aggregators negated one tile from step 25 on. Before, it was flagged in three of six seeds within 45 steps, and one run diverged by 2.1 nats.
Now it was flagged in all eleven, after 1 to 20 forgeries. The loss rose by at most 0.19, as it does in runs without a forgery.
In four honest simulations of 1,000 steps, no row reached half of its bound. The median clipped no contribution to a whole vocabulary, and at most 0.13% of those to tiles of 32 rows.

## The second review

Another reader, who had written none of the code, examined ba503b3 and then each fix. Figures come from one to four simulated seeds of at most 80 steps with the minimal model, or from one supervisor's
state machine. The cheaters were 3% to 25% of the workers. The figures show mechanisms, and no long-run loss. `test_coalition_cases.py` and `test_coalitions.py` repeat seven of the cases.

| Attack | Before | Rule | After |
|---|---|---|---|
| An auditor reports twice that evidence is arriving slowly | Its honest subject was excluded, and earned 15 credits instead of 66 | Exclusion needs two verifiers, and then the referee is asked | No update became stale |
| An aggregator forges its own contribution, and serves the tile's check after K + 3 steps | 116 forgeries at `audit_rate = 0.3`, without a penalty | Contributions are kept for as long as the tile's check is open | Flagged after 12 |
| A new key uses one large forgery as its stake, and withdraws its small ones during the forfeiture | Final credit for 1 or 2 forged hops | A forfeiture covers all sessions and all earlier versions | None |
| An equivocated gradient has the oldest version, so it looks stale before its hop is submitted | 21 and 17 forgeries without a loss of credit (screens off) | The lease in the log defines a conflict | The escrow is void |
| A partner passes the forgery of a key without escrow, which withholds it from all others | 162 of 1,200 hops were paid twice | Such a pass is always replayed | None with one partner |
| Two screeners accuse a partner in turn, which serves its true evidence late | 151 honest hops became stale, and 86% of the goodput remained | After a false alarm, a node defers no other's updates | None, and 95% |
| An aggregator omits one contributor of five | 100 credits for 121 saved hops | The price ignores the worst 5% of the aggregators | Full pay |
| An aggregator forges tiles, and feigns a crash at each check | 60 and 48 forged tiles in 60 steps | A second lost check ends that duty for 640 steps | 24, without a flag |
| A subject gives its witness to a partner, and refuses other auditors or raises its own rate with false losses | 12% more pay for a new key's first update | Provoked audits are unpaid | 7.5% |
| One replica of 20 forges its contribution to the head alone | 0.04 to 0.10 nats, and two of three were unflagged after 60 steps | Every checked tile outside the blocks leads to its contributions | Flagged after 1 to 11 steps, without a higher loss |
| Many peers hold unfinished frames up to a node's memory limit (real sockets, smaller limits) | 10 of 10 larger replies lost their connection | The limit closes a connection by bytes times age | None did |

Five first fixes failed against a variant: two auditors instead of one, a withdrawal during the round, an earlier check of the same receipt, a restart before the equivocation, and a higher rate for
attestations, which convicted nobody because the subject withheld the evidence. Most findings had one cause: the subject chose the field, the delay or the session that decided how it was judged.

**What held.** No attack got an honest node flagged or its escrow voided, and none raised an exception in the lab. In 2,160 passes on denormal, zero and unevenly scaled inputs, five builds of the
kernels gave equal bits, recorded or interpreted. So did 3,850 aggregations of arbitrary contributions, two thirds of them entropy-coded. Relayed publications and rate limits were only read, and no attack was combined with a failover.

**What remains.**

| Way | Evidence | Judgement |
|---|---|---|
| A worker returns zero gradients to a partner, whose true passes then need no backward compute | 22 to 41 such hops were paid, and the sender lost no credit (screens off) | A fault against rule 5. The consumer has no stake in its input, and the sender can feign a crash |
| A feigned crash prevents the flag for any unpaid statement, and for equivocations in the step of a restart | Tiles, contributions and gradients were forged without a flag or void credit | A choice, and not inherent in sampling: a fine would also hit real crashes. Suspensions bound it |
| A forger that is silent until the run ends gets `unverified` credit | 129 and 218 credits, with 50 and 127 forged hops | It pays only if the operator compensates it |
| A partner is paid for a witness that it did not compute, and two partners can pass a new key's forgery | 7.5% of a first update; one key in 140 (arithmetic) | A fault against rule 5, which follows from paid audits by peers and keys without a deposit |
| A forgery lasts until it is sampled | A block's contribution was unflagged after about 60 steps in three of four seeds, without a visible loss | Inherent in sampling |
| A worker applies no local updates and passes screens unseen, at the same pay | Read | A small fault against rule 5 |
| A partner's false alarm stops a forger's hops from being deferred, and a false report of withheld evidence leaves the next auditor unpaid | Read | These are costs of two of the fixes |
