# Verification as one chain

## Problem

0.3.0 had many mechanisms that each answered one attack, and the gaps between them gave wrong results:

| Gap | Cause |
|---|---|
| A worker sent a forged gradient, and submitted the true one | Nobody compared the two ends of an edge |
| Withholding evidence was free for some kinds of task | Each kind had its own consequences |
| A worker could resubmit a hop until it was not sampled, or flood the auditors | Sampling came before admission |
| A heuristic could penalize an honest node | Screens and scores had verdicts of their own |
| A small or partial forgery passed | Audits compared parts of a result, with a tolerance |
| A restart of the lab forgot disputes, and its outage expired honest checks | Checks lived in the supervisor's memory |

[The design](../docs/design/verification.md) replaces them with signed statements, matched edges and one check. Second opinions, refutations, holds, update
scores, small mismatches and evasion counts are deleted. This entry supersedes the tables in [audit-state-machine](audit-state-machine.md).

## Matching edges

| Option | Result |
|---|---|
| Admit a consumer only after its producer | Rejected: a producer can always stay silent, and then honest consumers go unpaid |
| Flag two different receipts for one hop | Rejected: an honest salvage or restart signs a hop twice |
| Carry all earlier receipts with each tensor | Rejected: 12% more bytes at `tiny`, and they grow with the depth |
| Submit the receipts with the update, and forward the consumed ones | Chosen. `SubmitUpdate` is 2.6% of the upload at `tiny` |

The first version replayed an unmatched receipt, and failed in review: a node could sign a true pass of an invented input, or of its partner's forgery.
Receipts now name their sources, and the signer of an unmatched one must disclose them.

## The whole result

A check of 2 of an update's 14 matrices is cheaper, but finds a forged matrix once in seven. Comparing all tiles costs about 0.75% of compute (projected).

Offsets are the exception. At `20b`, all terms of one offset are about 2.5 GB, or 10 Mbps of each uplink. A bound on the offset's size is too loose alone, but it is needed: without it, one unsampled update that was scaled by 10,000 made all later passes true.
The bound is a clip and not a verdict, because the 1-bit quantizer enlarges an honest sparse row by up to the square root of its length.
The check compares 32 tiles, which are drawn by their energy with a slow hash of the offset's root, and every term must be an admitted update.
In a small stage, those were all tiles, and 448 of the 829 MB that checks downloaded in `upload_bound.toml`. The check's secret seed now draws an eighth of them.

## Who checks the auditor

The referee cannot repeat 5% of a large swarm's audits, so a second peer does, and their witnesses must be equal. At first this used the rate of updates. With
`audit_rate = 1` that doubled all replays, and the backlog grew until the settlement timed out. The rate now follows only from the auditor's escrow.

## What the log holds

Logging every check of a tile or a contribution would add about 1.6 MB to each step of 10,000 workers (projected). The log has sampled updates, disputes, and checks that
the referee could not decide. A failover loses only undisputed samples of unpaid work, which no worker can choose.

## Crashes

Voiding the escrow whenever evidence in memory is lost punished honest crash loops. Forgiving it let `restart_when_checked` save 137 to 153 forged hops in 60 steps.
With a doubling suspension it saved 39 in 30 steps, and earned 43 credits where an honest node earned about 68.

A sampled update is never forgiven, not even once: at a rate of 2%, one pardon pays for 50 forged updates. An honest crash looks the same, so with a rate `p`, a lost sample of an update worth `c` must cost at least `c / p` on average.

| Option | Result |
|---|---|
| Sync all evidence before the submission | Chosen up to 64 MiB. At `20b` it is 210 GB of tensors and 150 GB of offsets a day (projected), against a [target of 100](disk-wear.md) |
| `join --sync-evidence` | Removed: it left every small model exposed by default |
| One pardon after `n` passed checks | A cheater gains `1 / n` of its pay |
| Keep the escrow, and demand as much unpaid work | The same loss under another name |
| Ask for more syncs than checks | The loss and the writes have a constant product: 72 GB a day still cost ten updates |
| Fetch the evidence from the neighbours | They have the tensors, but not the offsets, and 5% of them may refuse |

Other statements keep their excuse. An unmatched receipt is drawn steps after it was signed, so a forger can crash before the draw, and a real crash with 30 receipts in flight
loses a check 45% of the time (projected). Any price in credit would therefore hit honest workers often. A lost check costs the duty that did the damage instead.

For a sampled update, the window remains at `20b`: about 1 s after 2% of the updates, which come every 80 s.

## False alarms

With the settings of `20b` and 12 stages, honest screens of stage 0 reached errors of 0.84 in steps 4 to 6, where the tolerance is 0.55. Each alarm deferred updates in all stages.
An alarm now makes a suspect only beyond 1.5 times the upper quartile of the stage's passed screens. None of that run's 12 alarms did.

## Lossy links

With 2% loss (`home_links.toml`), a check of a large update took longer than its timeout, and each retry started anew. One honest node got no work for 72 s. The timeout now grows with
the update's tensors, and the longest pause was 6 s. That run still had seven false alarms in its first 20 s, and 11% of honest hops unpaid, against 3% before (one run each; the cause is not isolated).

## Measurements

All are at or shortly after 75c027c. Shares include audits, screens and probes. Every node is new at the start, so the first minute costs more.

| Run | Share of compute after 60 s | In the whole run | 0.3.0, after 60 s |
|---|---|---|---|
| `trust_calm.toml`, real, 8 cores, one run | 3.2% | 5.1% | 3.6 to 4.4% |
| `flags_during_saves.toml`, simulated `20b`, two seeds | 4.1%, 3.1% | 7.4%, 7.6% | 2.6 to 3.1% |

- In those simulations, 12 of 13 cheaters were flagged after 1.3 to 5.5 s, which is one or two steps. `scaled_activation` passes screens, and lasted 58 s. The saved steps held 15 and 831 falsified hops, against 255 to 478 in 0.3.0.
- One real run of `trust.toml` had no violation, no honest flag and no dishonest credit. Three subtle cheaters were flagged after 50, 52 and 121 s.
- Checks download more. In `peer.toml`, `FetchChunks` rose from 510 to 909 MB, a fifth of the upload. At `20b`, one audit is about 800 MB instead of 310 MB (projected).
- The code for verification, admission and penalties shrank from 5,702 lines to about 5,020.

The rules of [both reviews](trust-review.md) raised the share in `trust_calm.toml` to 4.2% after 60 s, and 9.0% in the whole run. They add checks of single passes, of tiles and of newcomers' attestations, whose
separate costs were not measured. Honest screens also failed 51 times instead of 10. The projection test is not the cause: it added no alarm to the 102 of three simulations. Those rules and the new deadlines added about 460 lines.

## The next design: dithering

A partner's trivial input makes a true pass cheap. With subtractive dithering, the sender adds noise before it quantizes, and the receiver subtracts the same noise, which the lease, the stage and the direction seed.
The quantization error keeps its variance, but every decoded tensor is dense and differs between leases, so zeros, repeated rows and cached results save nothing.

This is not built; gradients get [additive noise](bugs/K19-zero-gradients-buy-cheap-hops.md) instead. At about 1 ns a value, the four tensors of a `20b` hop would take 50 ms of one core, and those of a `tiny` hop 0.3 ms (estimated). It changes the wire format, and needs a lower bound on each row's
quantization step, or a sender could make the noise vanish in int8.
