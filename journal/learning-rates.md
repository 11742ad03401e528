# One rule for the learning rates

**Problem.** Each preset had hand-set rates. They ignored a changed width, tile or run length, and those of `20b` were a guess.
The wrong rate for a tile shape had cost 0.5 nats.

**Method.** Emulated, one seed: English text with 1,024 tokens, 2 stages of one block and 2 replicas, 100 steps of 8,192 tokens, a round trip
of 0.75 steps, 2 + 1 bits as in `20b`, `lookahead` 0.4. Outer rates were 1.6 times apart, and a parabola through the best three gives
the optimum. These runs are short and shallow because they ran on CPUs. The rule is in `config/rates.py`, and [long-runs.md](long-runs.md) refits it.

## Width and tiles

Each cell is the best outer rate, times 1,000, and the best loss.

| Width | Whole matrix | Strips of 1/4 | Strips of 1/16 | Strips of 1/32 | Squares, as large as 1/16 strips | The rule, whole matrix |
|---|---|---|---|---|---|---|
| 64 | 9.4, 3.940 | | | | | 11.0 |
| 128 | 5.6, 3.768 | 4.5, 3.817 | 3.8, 3.869 | 3.9 or more, 3.875 | 4.7, 3.824 | 6.3 |
| 256 | 3.4, 3.598 | 2.7, 3.613 | 2.1, 3.681 | 2.0, 3.714 | 2.8, 3.614 | 3.6 |
| 512 | 2.0, 3.463 | 1.7, 3.464 | 1.35, 3.523 | 1.16, 3.557 | 1.75, 3.461 | 2.1 |

The rate follows the tile's *fraction* of the width, to the power 0.16, and not its row count. The exponent of the width is -0.74 here.
The rule has -0.8 and a higher constant: I fitted it before the last runs of width 64 had ended, it then keeps `small` at its tuned rate,
and it passed the check below. The local rate hardly matters: 0.4 and 2.5 times it cost at most 0.04 at these widths.

## The check

The prediction was fixed before these runs. Strips of 1/32; columns are multiples of the predicted rates. The rule's local rate has
since become 0.85 times that prediction.

| Width | Outer 0.63 | 0.8 | **1** | 1.25 | 1.6 | Local 0.4 | Local 2.5 |
|---|---|---|---|---|---|---|---|
| 1,024 | 3.473 | 3.425 | **3.409** | 3.433 | 3.493 | 3.450 | 3.419 |
| 2,048 | 3.387 | | **3.302** | | 3.351 | 3.328 | 3.342 |

The prediction was the best of both sweeps, and also for strips of 1/16, rectangles and whole matrices at width 1,024. The old extrapolation would
have given `20b` 3e-4. The rule gives it 1.3e-4 for 100 steps, and 3.4e-5 for 100,000.

## Strips, squares or one owner for each matrix

| Width | Strips of 1/32 | Strips of 1/16 | 1/8 by 1/4 rectangles, as large as 1/32 strips | Whole matrix |
|---|---|---|---|---|
| 1,024 | 3.409 | 3.374 | 3.350 | 3.354 |
| 2,048 | 3.302 | | 3.270 | |

**Rectangles are as good as whole matrices**, probably because they whiten both sides. Strips cost 0.11 at width 256, 0.09 at 512, 0.06 at 1,024 and
0.03 at 2,048. `20b` has strips of 1/46 at width 5,888, where the trend suggests 0.02 or less (projected). I kept strips: a tile is a contiguous
range of the parameters in storage, hashes and audits, and rectangles would change all three formats. One owner for each matrix would
gain no more, and would put 93M parameters on one uplink, 19 times a replica's share.

## Depth, length and step size

Width 128, against 5.6 above.

| Change | Best outer rate, times 1,000 | Local rate |
|---|---|---|
| 400 steps | 4.1 | Between 0.3 and 0.7 times that of 100 steps |
| 32,768 tokens a step | 7.3 | 2.5 times the usual rate now costs 0.29 |
| 24 stages, `residual_rate_ratio` 0.4 | 4.8 | 1 to 2 times |

- The exponent of the length, -0.2, rests on this row and on 0.2.0's factor of 0.6 for 1,000 steps.
- The step's size is unknown when a run is created, so the rule estimates it. Its exponent is 0.19 here; the rule takes 0.1 and stops at
  131,072 tokens, since 0.2.0's best rates did not rise with the replicas.
- Larger updates have less noise, so equal local steps add up further. The local rate therefore falls with the microbatch.
- The deep column comes from [short-step-tuning.md](short-step-tuning.md). It follows blocks and not stages: the delay is about one step at any
  stage count, while the blocks' updates add up in the residual stream.

## What did not transfer to shallow models

`small` on the shape of `peer.toml`, bytes, two seeds.

| Change | 49 steps | 91 steps |
|---|---|---|
| None | 1.362, 1.375 | 1.119, 1.152 |
| `depth_rate_ratio` 2 or 2.3 | 1.324, 1.318 | 1.135, 1.153 |
| About the deep initial scales | 1.435, 1.439 | |
| `lookahead` 0.15 | 1.363, 1.384 | |

I made `depth_rate_ratio = 2` the shallow default on the first column, and withdrew it on the second.

With the final rule and row prediction, that shape gives 1.135, 1.145 and 1.164 over 91 steps, against 1.129, 1.154 and 1.159 with 0.2.0's
rates. `tiny` in 4 stages gives 1.576 and 1.580, against 1.582 and 1.597.

The interpolation first began at 4 blocks. `small` in 6 stages of 6, over 190 steps, then gave 1.125 and 1.110, against 1.107 and 1.093 with
0.2.0's settings. I blamed the initial scales, and moved the start to 6 blocks. **That is not confirmed:** the one finished run of the new
setting gave 1.125 at the first seed, with row prediction and without a control, and its neighbours gave 1.084 and 1.096 at the second. So
`reference.toml` may be up to 0.02 worse than with 0.2.0's settings. With the defaults of
[delay-and-compression.md](delay-and-compression.md), that shape is 0.036 better than with them (one seed).

## Middle depths and a large vocabulary

Width 64, text, 100 steps, one seed. Wider models were not run with either.

| Shape | Change from the rule | Loss |
|---|---|---|
| 14 blocks | Outer rates 0.7 / 1 / 1.4 times | 3.722 / **3.681** / 3.692 |
| 2 blocks, 49,152 tokens | Embedding ratio 8 / 32 / 96; the rule has 24 | 5.054 / **5.012** / 5.072 |
| The same, ratio 8 | Twice the head's rate; 8 times its local rate | 5.067; 5.051 |
| The same, ratio 32 | 0.55 times the head's rate | 5.102 |

## The rules of 0.6.0

One rule, in `config/rates.py`, derives a new run's rates from its width, depth, vocabulary and length. It sets `weight_decay` so that the total decay is the same
for every long run, so **set the length and `start_worker_count` when you create a run**. A value in the run file overrides the rule, and a stored run keeps its own values.

A deep model without `query_key_norm` gets lower rates. A long run of `tiny` gets [wider formats](small-hops.md).
The rule was [fitted on long runs](long-runs.md) up to width 256 and 4,000 steps, it [held at 16,000 steps](run-length-multiplier.md), and its exponent of the width was [checked on short runs](learning-rates.md) up to width 2,048.
[Runs of 1,000 steps](token-ladder.md#wider-models) are stable up to width 1,024. **For `20b` it is an extrapolation.** A vocabulary of 49,152 tokens was checked only in short runs of width 64.

- If the held-out loss oscillates between steps, lower `learning_rate` alone.
- If the training loss stalls or rises over many steps, halve `local_learning_rate`. Also halve it with `local_steps = 1`.
- In long runs, `local_steps` above 2 gains almost nothing. Raising `max_staleness` above 2 [did not help](staleness-and-local-steps.md).
- Keep `contribution_bits` at 4 or more, or at 2 with `whiten_contributions`, which [entropy-codes principal components](contribution-coding.md). Keep `update_bits` at 4 or more. Fewer bits cost at least 0.06 nats.
- A low `tile_rows` costs loss: about 0.04 nats at 1/16 of the width, against 1/4.
- When data is scarcer than time, [limit `max_window_size`](token-efficiency.md), which makes steps smaller.
