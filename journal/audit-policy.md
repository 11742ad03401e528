# Audit policy: replay, scores, or both

## Problem

Replaying 10% of all work is the reference. The budget is 3% of compute, with better detection. Path scores are nearly
free, so the first question was whether they can carry the detection.

## Comparison

Measured, one run a policy: `python benchmarks/verification/policies.py DIR`. 40 `tiny` workers in 4 stages for 130 s;
eight nodes turn dishonest 5 s apart, from 30 s. A cell gives the delay and the damage: dishonest operations that were
saved, or, for scores, performed before the z-score first exceeded 4. Scores remove nobody, so all eight cheaters stay in
that run together.

| Strategy | Uniform replay, 3.5% | CLASP mean | Path regression | Update scores | Combination |
|---|---|---|---|---|---|
| `noise_activation` | 30.4 s, 182 | 4.4 s, 36 | 8.7 s, 73 | missed | 2.6 s, 0 |
| `skip_layers` | 6.2 s, 9 | missed | 13.9 s, 150 | missed | 2.9 s, 0 |
| `flip_gradient` | 31.1 s, 216 | missed | 29.2 s, 279 | missed | 3.4 s, 0 |
| `random_update` | 16.0 s, 18 | missed | 75.9 s, 177 | missed | 4.4 s, 0 |
| `scaled_activation` | 5.2 s, 6 | missed | missed | missed | 31.6 s, 263 |
| `cached_output` | 56.3 s, 357 | missed | 4.3 s, 45 | missed | 2.8 s, 0 |
| `label_flip` | 24.0 s, 188 | 8.4 s, 77 | 9.3 s, 85 | missed | 3.5 s, 0 |
| `stale_weights` | 5.7 s, 16 | missed | 4.1 s, 46 | missed | 6.8 s, 21 |
| Honest nodes accused, of 32 | 0 | 0 | 11 | 0 | 0 |
| Share of compute | 3.1% | 2.4% for all three scores | | | 3.6% |
| Held-out loss at 9.2M tokens | 1.741 | 1.972 | | | 1.626 |

The costs are close, not equal. Replay delays are geometric with a mean of 29 or 50 updates, so single cells are noisy:
the `scaled_activation` row shows luck, since only replay sees that cheat under either policy.

- The CLASP mean is standardized across nodes, so the worst cheater inflates the deviation and hides the others.
- The regression finds every gross forward cheat, but 11 honest nodes also crossed the threshold at some time. With
  several gross cheaters at once, effects do not add: a path that is already ruined cannot get worse. Its "detections" of
  `flip_gradient` and `random_update` cannot be told from these false alarms.
- Update scores found nothing, not even random updates. The guess was that a random tile would stand out against the
  held-out gradient. With about ten samples a node they did not; the likely cause is that an honest update's cosine with
  one held-out microbatch is itself near zero after the first steps.

## Choice

The combination: replay at 2% convicts, screens (journal/screens.md) stop gross cheats before a save, and scores only
raise an audit rate. The raise is capped at fourfold because of the false alarms above.

## Cost

Measured with `cost.py`, 12 `small` workers, 50-150 s. The first two rows are 3 stages of 4; the last is 4 stages of 3.

| Version | Audits | Screens | Referee | Compute | Upload |
|---|---|---|---|---|---|
| Every forward pass; full backward pass in each screen; scores every 2 steps | 2.12% | 1.74% | 0.72% | 4.6% | 11.7% |
| Forward passes of one offset; two-tier screens; scores every 6 steps | 1.80% | 1.13% | 0.64% | 3.6% | 11.1% |
| The same with bf16 scoring and fewer sampled contributions, after core changes that lengthened steps | 1.78% | 0.64% | 0.46% | 2.9% | 8.1% |

Each of the three changes in the second row acts on its own column. Upload is the larger cost, and was the wrong guess:
2% of the updates was expected to cost about 2.5%. An update of four hops needs 1 MB of tensors, but also 0.2 MB for each
offset. By size, the second row splits into update audits 4.6%, screens 3.3%, the referee's copy of each step 2.3% and
tile audits 2% (estimated from counts, not measured separately).

Counting each case's downloads later gave this split, as a share of all upload. Nine workers ran for 100 s on two cores,
so probation weighs heavily, and `small` had only 7 hops an update. Tensors were entropy-coded.

| Preset | Update audits: inputs; outputs; tiles and offsets | Rechecks | Screens | Tile and receipt audits | The referee's steps and scores, and digests |
|---|---|---|---|---|---|
| `small` | 3.6; 0.8; 3.0 | 2.8 | 1.7 | 2.6 | 2.8 |
| `tiny` | 2.0; 0.4; 0.6 | 0.6 | 1.1 | 0.5 | 1.8 |

I looked for bytes that no check uses, and found one case: a screen reads a quarter of its tile, which is 0.8% of the
upload for `small`, but a tile is one Merkle leaf. The inputs are already compressed, and the sum over an update needs all
of them. Every other cut samples less, which lowers detection. Nothing was changed.

## What went wrong

- **Retaining evidence by step** kept two steps of tensors, 40 MB on a fast `tiny` worker. The supervisor now releases an
  update a few hops after its draw. A new supervisor may then draw only at the floor rate, a subset of the earlier draws.
- **Honest nodes lost credit after restarts.** Two pinned files held different tiles of the same update, and the first
  one loaded hid the second.
- **Auditors lacked the weights** when a slow download outlasted five steps. They now copy the step first.
- **Concurrent audits of one slow node all timed out**, and their retries kept its uplink full. At most two are assigned.
- **A transport bug made every node overdue**, and all were unwired. If over a third seem unreachable, none is unwired.
- **A suspended first-stage node kept working**, because unwiring removed only its incoming edges.
- **The fp32-to-fp64 gap** of the design says nothing about a bf16 worker. The referee instead plays an honest bf16 worker
  on the same input and adds three times that error to the tolerance.

## Results of 0.2.0

Measured with `python benchmarks/verification/SCRIPT OUTPUT_DIRECTORY` on 8 cores of a shared AMD EPYC machine, with fixed-width
tensors unless a row says otherwise.

**Detection** (`detection.py --kind KIND`): 52 `tiny` workers in 4 stages, 6 Mbps, 50-200 ms. Cheaters turn dishonest after
probation. Cells are median / maximum.

| Kind | Run | Flagged | Saved steps until the flag | Dishonest operations | Dishonest updates | Nothing saved |
|---|---|---|---|---|---|---|
| `gross`, constant | seed 1 | 24 of 24 | 0 / 1 | 12 / 24 | 3 / 6 | 24 |
| | seed 2 | 24 of 24 | 0 / 1 | 17 / 40 | 2 / 7 | 24 |
| `intermittent`: gross, on 20% of operations | seed 1 | 20 of 20 | 1 / 4 | 7 / 29 | 3 / 10 | 11 |
| `subtle`, with 8 colluders | seed 1 | 28 of 28 | 8 / 36 | 138 / 607 | 36 / 147 | 4 |
| | seed 2 | 28 of 28 | 4 / 41 | 84 / 791 | 15 / 153 | 5 |
| `subtle`, entropy-coded tensors (75472d6) | seed 1, two cores | 28 of 28 | 3 / 32 | 38 / 376 | 11 / 119 | 7 |

**Defences on and off** (`python benchmarks/defences.py`): 40 `tiny` workers in 4 stages, 6 Mbps, 100 s, five concurrent
runs on 16 cores, one each. Gross cheaters start 5 s apart. The rate decays by time, so losses are compared at the end.

| Cheaters | Defences | Flagged | Final loss | Goodput, tokens/s | Dishonest credit | Honest hops unpaid |
|---|---|---|---|---|---|---|
| none | on | 0 | 2.050 | 49,400 | 0 | 1.7% |
| 5% | on | 2 of 2 | 2.070 | 45,900 | 0 | 4.9% |
| 5% | off | 0 | 2.146 | 53,600 | 4.2% | 1.0% |
| 20% | on | 8 of 8 | 2.097 | 33,600 | 0 | 15.2% |
| 20% | off | 0 | 2.269 | 53,800 | 14.3% | 1.1% |

Each flag discards the unsaved work that depends on its node, which honest workers lose too.

**Pay per CPU second** (`pay.py`), relative to the honest median of the same stage. One node a strategy, dishonest from
step 0, in two runs of 180 s; the second had 4 cores. Honest nodes range from 0.95 to 1.03.

| Strategy | Outcome | Relative pay |
|---|---|---|
| `zero_activation`, `noise_activation`, `scaled_activation`, `skip_layers`, `cached_output`, `flip_gradient`, `random_update`, `zero_update`, `copy_update`, `stale_weights`, `label_flip`, `false_loss`, `collude_adjacent` (both), `lazy_auditor`, `corrupt_token`, `frame_neighbour` | flagged within 9 s | 0 |
| `bad_aggregate` | flagged after 0.4 s; in the second run it got no tile and never cheated | 0 |
| `vanish_when_audited`, `never_lodge`, `bad_contribution` | flagged within 17 s, 33 s and 56 s | 0 |
| `black_hole` | avoided; paid only for real audits | 0.25, 0.44 |
| `false_storage` | loses all duties, never a holder | 0.41, 0.62 |
| `corrupt_snapshot` | its chunks are rejected | 1.01, 0.98 |
| `false_accusation` | gets no more audits | 1.02, 1.00 |
| `duplicate_claim` | its duplicates are refused (second run only) | 1.00 |

The last three do all their training work, and earn what honest nodes do.

## Known cheats in 0.3.0

A strategy is a scenario's `[[cheaters]]` entry; `tests/verification/test_swarm.py` runs them on a swarm, except
`frame_neighbour`. Other tests are in `tests/verification/test_verifier.py` unless a path is given.

| # | Cheat | Defence | Strategy or test |
|---|---|---|---|
| 1 | Zero, noise, scaled or negated activations | Screen; audit | `zero_activation`, `noise_activation`, `scaled_activation` |
| 2 | Identity stage | The screen compares the stage's change | `skip_layers` |
| 3 | Cached activation | Receipts name the batch and input | `cached_output` |
| 4 | Surrogate model or low precision | Exact replay | `stale_weights` is a close surrogate |
| 5 | Mimic running statistics | No check relies on them | `cached_output` has perfect statistics |
| 6 | Corrupt one token | Error bound for each row | `corrupt_token` |
| 7 | Bias under the tolerance | Exact replay; the third small mismatch flags | `under_tolerance` |
| 8 | NaN, wrong shape or size | Decoders reject them | `tests/compression` |
| 9 | First stage swaps tokens | The lease's tag covers them, so no grant is issued, and a hop needs a grant for its tokens | `test_forged_hop_record_is_convicted` |
| 10 | Forged loss or labels | Audit | `false_loss`, `label_flip` |
| 11 | Zero, random or negated gradient | Screen; receivers normalize gradients | `flip_gradient`, `skip_layers` on the last stage |
| 12 | Skipped weight gradient | Screen; audit of the tiles | `zero_update` |
| 13 | Stale weights labelled fresh | Replay against the named step | `stale_weights`, `test_forged_header_is_convicted` |
| 14 | Huge update | Aggregators clip contributions | `tests/optimization/test_outer.py` |
| 15 | Empty or tiny update | Updates have unit RMS | `zero_update` |
| 16 | Copied update | Audit | `copy_update` |
| 17 | Coordinated small bias or backdoor | Exact replay | `random_update` |
| 18 | Honest hops, poisoned sum | The whole update is the unit of an audit | `random_update`, `bad_contribution` |
| 19 | Aggregator alters or doubles an input | Tile audit. An omission shows in `contributor_ids` and is not provable | `bad_aggregate`, `test_tile_audit_blames_…` |
| 20 | Aggregator sends different results | Replicas accept only the digest in the round's result | `tests/worker/test_averaging.py` |
| 21 | Aggregator includes flagged work | Inputs must match the admission plan | `test_tile_audit_blames_…` |
| 22 | Acknowledge storage, then discard | Challenge; the node is no holder | `false_storage` |
| 23 | Three identities, one disk | Holders need three observed networks and three accounts | `tests/coordinator/test_round_offenses.py` |
| 24 | Poisoned weights for joiners | Chunks are checked against the log | `corrupt_snapshot` |
| 25 | Auditor approves without computing | Witness and recheck | `lazy_auditor` |
| 26 | Auditor or neighbour frames a node | Only the referee flags | `false_accusation`, `frame_neighbour` |
| 27 | Auditor clears a partner | Random auditor, recheck, later samples | `collude_adjacent` |
| 28 | Predict audits, or vanish when sampled | Secret sample, kept in the log; the escrow is forfeited | `vanish_when_audited`, `abandon_audit`, `test_scheduler.py` |
| 29 | Attract traffic and drop it | Routers avoid it; no update, no pay | `black_hole` |
| 30 | Choose accomplices or easy batches | A fixed price for each hop of a stage and a quota for each node; each hop is replayed alone | `tests/coordinator/test_supervisor.py` |
| 31 | Resubmit work | Admission refuses a used batch | `duplicate_claim` |
| 32 | Inflate speed or counts | Each credited hop needs a grant | `test_forged_header_is_convicted` |
| 33 | Behave, then cheat rarely | Audit floor and escrow | `detection.py --kind intermittent` |
| 34 | Rejoin under a new key | An empty escrow is audited in full; the account keeps its penalties | `test_scheduler.py`, `test_sampling.py` |
| 35 | Flood one stage | The leader assigns stages; invites cap accounts | `tests/coordinator/test_placement.py` |
| 36 | The next stage repairs its partner's output | Each hop is replayed alone | `collude_adjacent` |
| 37 | Partners rewrite their boundary | Roots are submitted before the sample | `test_data_that_is_not_served_never_convicts` |
| 38 | Receiver lies about its input | The sender signed it | `test_forged_hop_record_is_convicted` |
| 39 | Memorize held-out data, or rig rankings | Scores never set pay; the report split never leaves the lab | none needed |
| | Corrupt only what screens do not replay | Path scores; audit | `noise_after_prefix` |
| | Cheat only outside probes | Audits and screens ignore probes | `label_flip` |
| | Never submit, so that nothing is sampled | Receipt audit | `never_lodge` |
| | Stay away until the referee prunes the step | Open audits pin their steps; deadlines survive a failover; unverified credit is void | `tests/promises/test_referee_restart.py`, `test_scheduler.py` |
| | Submit a forged update under a sequence that passed | The supervisor refuses it | `test_scheduler.py` |
| | Time flags to stop saves | The leader paces flags; holds are bounded | `test_scheduler.py` |
| | Claim to be new, or reconnect, to avoid screens | Only a supervisor's clearance exempts a resubmitted update | `false_heartbeat` |
| | Forge a few large updates | The rate follows each update's price | `padded_update`, `test_sampling.py` |
| | Withhold the evidence of a forged tile | The round is redone, and the node stops aggregating | `withhold_evidence` |
