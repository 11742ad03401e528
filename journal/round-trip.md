# Shortening a microbatch's round trip

**Problem.** In 24 stages a step lasts about one round trip, and the time to a loss depends on the number of steps.
0.2.0's pipeline took 1,632 s for a round trip of the emulated 20B run ([emulation.md](emulation.md)). Its critical path has
four passes a stage: forward, recomputation, input gradient and weight gradient. Three mechanisms shorten it.

| Mechanism | Key (`20b` value) | Effect on the critical path |
|---|---|---|
| Deferred weight gradients | `weight_gradient_slice_count` (8) | The input gradient is sent first. Slices of the rest run in idle time |
| Early recomputation | `notice_stage_count` (4) | A notice precedes the gradient, so the recomputation has already run |
| Sequence chunks | `sequence_chunk_count` (4) | Consecutive stages compute different chunks of one sequence at the same time |

Results are bit-identical to the whole pass, so audits are unchanged. `max_open_pass_count` bounds the memory of the first two.
A notice that no gradient follows is an offense of its sender.

## Each alone and together (simulated)

`benchmarks/round_trip.py` runs the production workers in virtual time on `emulated_20b.toml` without faults: 24 stages of
8, 7,200 emulated seconds, one seed, before the optimizer and the codec were retuned. The window is automatic
([operating-point.md](operating-point.md)) unless `queue_factor` is given. A second seed of the last row differs by 1% in goodput, 8% in
round trip and 0.03 in loss.

| Variant | Tokens/s | Median round trip, s | Loss | With a 7 s hop instead of 14 s |
|---|---|---|---|---|
| None, `queue_factor = 4` (0.2.0's default) | 2,394 | 1,502 | 2.69 | 6,752; 802; 2.51 |
| None, `queue_factor = 1` | 2,355 | 667 | 2.53 | 3,527; 381; 2.32 |
| None | 2,580 | 730 | 2.54 | 5,332; 491; 2.34 |
| Early recomputation | 2,635 | 736 | 2.52 | 5,379; 454; 2.32 |
| Deferred | 2,982 | 554 | 2.45 | 6,529; 346; 2.23 |
| Deferred and early | 2,806 | 562 | 2.43 | 6,044; 363; 2.23 |
| Chunks | 2,316 | 261 | 2.27 | 4,964; 166; 2.20 |
| Chunks and deferred | 2,671 | 245 | 2.25 | |
| **All three** | 2,821 | 186 | 2.18 | |

The first row's run is under five round trips long, so its goodput is that of a growing window; the steady value is 3,753 (measured).
Chunks give most of the gain. Early recomputation helps only together with them.

## Real processes (measured)

192 workers on 33 two-core machines, one run each, before the same retuning. The new runs last a third of the baseline's time.

| Run | Duration, s | Tokens/s | Median round trip, emulated s | Final loss |
|---|---|---|---|---|
| 0.2.0's pipeline, no faults | 1,440 | 3,753 | 1,632 | 1.448 |
| All three, no faults | 480 | 2,361 | 264 | 1.516 |
| 0.2.0's pipeline, churn and cheaters | 1,440 | 2,450 | | 1.467 |
| All three, churn and cheaters | 480 | 2,081 | 237 | 1.580 |

These changes alone therefore miss both targets: 90% of the goodput, and the baseline's loss in a third of its time.
Real processes are slower than simulated ones. CPU pressure was 0.35, and the emulation magnifies each hand-over between
the event loop and the compute thread 60 times, which cost a saturated swarm of 12 workers 17%.

## Routing by reserved time (simulated)

The pipeline idled for a quarter of the time while microbatches queued for 150 s. The production simulator needs minutes for one
variant, so I screened policies in a throwaway queueing model of `emulated_20b.toml`, with updates, audits and the memory bound, at 0.45
microbatches a worker. One seed each; goodput is a share of the nominal capacity.

| Change, alone | Goodput | Round trip, p50; p95, s |
|---|---|---|
| None | 0.638 | 242; 367 |
| **A hop reserves its whole service time in the reported wait** | 0.675 | 227; 324 |
| **Forward segments first** (against 0.634, in a longer run) | 0.653 | 235; 365 |
| **Ask three successors instead of all six** | 0.647 | 239; 349 |
| Pacing at 1.05 times the window's rate instead of 1.25 (1.1 was chosen) | 0.640 | 236; 339 |
| Backward segments first; oldest microbatch first (against 0.634) | 0.631; 0.596 | 243; 358 and 266; 334 |
| More weight on open microbatches | 0.631 | 243; 360 |
| Three open passes instead of two (against 0.634) | 0.668 | 230; 338 |
| Audits in slices that passes interrupt (against 0.634) | 0.661 | 237; 335 |

Gradients return as closely as their activations were sent, so two activations within one service time collide later, even at an
idle replica. The production code, in 12 stages of 8, confirmed the bold rows together with the pacing: at `queue_factor = 0.9`, 3,092 to
3,278 tokens/s and a 99th percentile of 346 to 300 s. A third open pass gave 2% more goodput there, and was left off because its 0.7 GB
would push evidence to the disk. Sliced audits gave 0.70 to 0.79 on top of the others in the model, the largest gain left. They are not built: a large
stage lends its only spare weights to the audit.

Finer rebalancing, which moves the replica that halves a gap, raised the weakest stage from 0.947 to 0.977 of the mean in a static
model. It took four times the moves and kept moving on 4% of noise, so it was dropped.

## Choosing the mechanisms from measurements

A replica without these settings defers its weight gradients, asks successors for their load and audits in idle time once its hop takes over
25 ms, four round trips to its supervisor and twice its upload. None of that changes a bit or needs agreement, so each replica decides alone.
Chunks stay a setting. They change the tensors' format, and `tiny`'s time is mostly Python's overhead for each job, which four chunks multiply.

Measured on half of `scale_model.toml` (24 x 4, all times 1.5 times longer, 8 cores), with the mode fixed and the two machines swapped:

| | Final loss | Unpaid hops |
|---|---|---|
| Whole passes | 1.534; 1.494 | 1.2%; 0.5% |
| Deferred, with load queries | 1.555; 1.462 | 0.4%; 0.3% |

The loss does not differ by more than the machines do. Only the unpaid hops fell.

## The CPU time of a hop (measured)

An emulated worker spent 70% of its CPU time on the event loop, with about 170 wake-ups a hop at 0.25 ms each, because its caches are cold.
No function had over 3%: signatures and hashes took under 2% together. Only fewer events help.

| Change | Events saved |
|---|---|
| An emulated frame's extra bytes are padding, not fragments of 64 bytes | Hundreds of TLS records, writes and wake-ups a step |
| Jobs complete through a callback, and a gradient's slices run in a row | A task and a future a job; about 20 jobs a hop became 14 |
| Three load queries, and notices from every second stage | Up to 8 of 26 messages a hop |

Together they lowered the CPU time for each token by 19 to 28% in 16 and 21 workers, in single runs on a busy machine. `SCHED_BATCH` changed nothing
measurable. In whole passes of `tiny`, three quarters of the messages belong to rounds and audits. Fewer local updates would save
a quarter of the compute, but cost more loss than that gains ([short-step-tuning.md](short-step-tuning.md)).

## Faults and wrong guesses

- **Averaging frames went ahead of activations**, and a step uploads for minutes. With tensors first (`URGENT_TENSOR`) and
  audits in idle time, the 99th percentile in 4 stages fell from 345 s to 82-125 s.
- **Pausing for a local update** discarded 23% of the recomputations and blocked a fifth of the time. Open passes now keep
  the previous weights, which costs a second copy and wastes 1-3%.
- **Honest notices were reported as wasted work** after a stale drop or a commit. Their senders were unwired, so goodput fell
  as the window grew: 2,861 tokens/s at 77 microbatches and 1,458 at 255. Those cases are excluded, and at most half of a stage is unwired.
- **Pacing gains nothing measurable**: 2,707 tokens/s, 199 s and 2.18 without it. Neither did other routing weights,
  notices 2 to 7 stages ahead, or 2 to 6 open passes, in 10 stages.

## The pipeline of 0.3.0

### A microbatch

1. A first-stage replica gets a signed **ticket** and its tokens from the supervisor. Workers never read shards.
2. Each replica runs forward, signs a **receipt** (batch, version, path, weights id, input and output roots) and sends
   the activation to one of its successors, with the signed **permit** that wires it to them. Only the latest receipt
   travels: it names the whole path, and an audit checks that each hop extended the one before it.
3. The last stage **claims** the batch. The first claim whose path has a known node of each stage gets a signed
   **grant**. No replica accumulates without it, and no update is admitted without the grants of its batches.
4. Gradients return along the path. Each replica scales the incoming gradient to unit RMS. Within
   `kept_activation_mib` it has kept its forward pass's activations and weights; otherwise it recomputes the pass with
   its current weights. Either way, both passes are pure functions of signed bytes and the weights that they name.
5. A send that is not acknowledged goes to another successor. A gradient whose receiver has failed goes to the node
   before it, which gives the activation and the gradient to a substitute. The substitute's supervisor adds it to the
   grant, unless the failed replica still has a session or has submitted the batch.

**Validity.** `protocol/hop_rules.py` has the rules for these statements. Receivers and the verifier call the same
functions, so no accepted input can make an honest hop fail its audit. A message that breaks a rule is answered, counted
and reported, and a majority of its sender's neighbours gets the sender unwired. Any other exception in a handler ends the process.

**Routing.** The supervisor gives each replica `successor_count` successors, in proportion to capacity, and resamples them
over time. For each microbatch the replica samples three and takes the one with the least open work: open microbatches
times service time. Observed losses and round trips correct those reports. A successor with an overdue acknowledgement
gets nothing more, and one that most of its predecessors see losing or delaying microbatches is unwired.

**Placement.** A joiner gets the stage with the least capacity. From `rebalance_after_s` into the run, when stages stay
unequal, the leader unwires some replicas for three steps, so that their work is saved, and moves them to the slowest stage.

**Flow control.** The first stage's supervisor sets the number of microbatches in flight, from each stage's typical
queueing time and utilization. It minimizes time to a loss: goodput outweighs delay by the ratio of `critical_batch_tokens`,
which follows the model's size, to a step's tokens. `queue_factor` overrides that choice. First-stage replicas share the window by capacity and release microbatches at an even pace.

### Long passes

Where a pass takes much longer than a link's delay, as with `20b`, most of a hop's work leaves the critical path.

| Key | `20b` | Effect |
|---|---|---|
| `sequence_chunk_count` | 4 | A stage sends each part of the sequence while it computes the next; gradients return in reverse order. The code calls these parts segments |
| `weight_gradient_slice_count` | 8 | The input gradient is sent first. The weight gradient is added in idle time, or when memory or an update needs it |
| `notice_stage_count` | 4 | A replica hears that its gradient is this near, and recomputes its pass in idle time. A false notice counts as a lost microbatch of its sender |
| `max_open_pass_count` | 2 | Bounds the recomputed passes and deferred weight gradients in memory |

Only the last segment carries the receipt, which covers them all, and nothing is signed or accumulated before it is
checked. A lost or late segment makes the sender repeat the whole tensor. A begun pass keeps its weights across one
update, in a second copy. All segments of a gradient get the scale that gives the first to arrive unit RMS.

With any of the first three on, a replica asks three successors for their wait before it routes, so slow machines get
work only while fast ones are busy. Tensors then overtake averaging on the uplink, and audits wait for idle time.
Otherwise, a replica that measures long passes asks, waits and defers weight gradients by itself.
