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

## What remains open

Reproduced:

- **A clipped offset still distorts activations.** With one forged update in five, seven screens raised an alarm, and all seven checks passed. Unrelated values have an error of 0.71, and the
  honest control had no alarm. The alarms raised the audit rate, and an audit found a forgery within 20 steps. A node that pauses after an alarm would risk only the sample of each
  forged term. Checking the terms of a disputed pass would close this, but their evidence is released at admission.
- **A slow subject delays routine checks at the referee.** With one slot, 52 attempts on honest nodes were deferred in 140 s.
- **A feigned crash excuses any statement but a sampled update.** A node sent 37 forged gradients, and restarted whenever one was checked. It got seven doubling suspensions, but no flag,
  and kept its credit. A partner that skipped work on those gradients would keep its pay too.
- **The referee replays an unsubmitted receipt in any arithmetic that it declares,** including `inexact` with its tolerances, whatever the account.

Read from the source:

- One task may name a different manifest for every segment of every pass. Only the timeout bounds the offsets that the verifier downloads and loads.
- A receipt or a manifest may name a step slightly outside those that the referee pins for its check. A subject that stays away until that step is deleted may still get `unverified`.
- A contributor that sends each aggregator half of its tiles is fully paid, and has no failure.
- Seven of eight claimed paths are not verified, so a path can name an honest bystander and raise its pathway score.
- The seed of an offset's 32 compared tiles is public and costs 20 ms, so a signer can try thousands of offsets.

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
All other cheaters had been flagged by step 5. The run paused itself, so no further tile was sampled, and that node was never flagged. This is open.

Only one of its tiles was sampled, at a rate of 0.4, and `lazy_auditor` passed it. The attestation of a tile is unpaid, so it is never sampled for a second replay.
Three changes would help: sample every attestation, check all retained tiles when the loss diverges, and make replicas bound the size of a published tile.
