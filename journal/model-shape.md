# The shape of the 20B model

**Problem.** The `20b` preset's width of 5,888 was chosen to fill 24 stages with two blocks each, not for this network. A
narrower, deeper model sends fewer bytes a hop, and shorter sequences shorten a pass. Every figure is projected unless
it says otherwise: 24 stages of 167 replicas, a vocabulary of 49,152, 395B tokens, 40 Mbps.

## Width against depth

Sizes come from `model/layout.py` and `planning/requirements.py`, for 2,048 tokens. The two candidates have 8 key and value
heads, QK-norm and learned gains; the first row has none of these.

| Width, feed-forward | Blocks | Parameters | GFLOP a token and stage | Upload a token | Recomputed pass | Deferred pass |
|---|---|---|---|---|---|---|
| **5,888, 15,744** | 46 | 19.75B | 6.86 | 8.5 kB | 0.95 GB | 1.55 GB |
| 5,120, 14,080 | 70 | 20.05B | 6.95 | 7.4 kB | 1.31 GB | 1.84 GB |
| 4,096, 13,568 | 94 | 20.02B | 6.95 | 5.9 kB | 1.56 GB | 2.21 GB |

- **CPU desktops are compute-bound**, and hops take 7.6 of their 40 Mbps. Width 4,096 costs 1% more arithmetic, and shortens
  only the transfers of a round trip. Simulated on `emulated_20b.toml` without faults, for 90 s with one seed, the shape
  alone took the round trip from 133 to 130 s and the goodput from 2,522 to 2,444 tokens/s: no gain.
- **GPU desktops are upload-bound.** There width 4,096 gives up to 1.44 times the goodput.
- Its two open passes take 1.3 GB more of a replica's 12 GB. Sequences of 1,024 repair that.
- Grouped-query attention saves no training arithmetic at equal parameters. It makes the exported model's key and value
  cache 2.8 times smaller, and 46 heads allow only 2 or 23 groups.
- QK-norm, gains and both changed the loss by -0.002, -0.011 and -0.009 (emulated: `tiny`, 24 stages, 106 steps, one seed;
  seeds differ by 0.01). That says nothing about logit growth over 100,000 steps, against which QK-norm is the usual insurance.

## Sequence length

I expected 1,024 tokens to halve the round trip, and so the tokens a step. That was true of 0.2.0. With sequence chunks the
latency of a stage is that of a chunk, and the simulated round trip of 133 s is already below the 150 s minimum of a step,
which averaging sets. Shorter sequences then save only 1.4% of the arithmetic. `sequence_length` can change during a run.

## The choice

The preset keeps its dimensions, and adds only QK-norm and gains. `[emulation]` therefore charges 0.2.0 and 0.3.0 the same matrices, and
the shape contributes nothing to their comparison. A lab that expects mostly GPUs should set:

```toml
width = 4096
feed_forward_width = 13568
blocks_per_stage = 4
key_value_head_count = 8
sequence_length = 1024
```

I assumed that the loss at equal parameters does not depend on the aspect ratio (128 against 44), and did not test it.

## A mixture of experts

Memory holds a stage to 834M parameters, so the total stays 20B, and only the active share falls. All experts of a block stay on
one replica, so hops and averaging keep their bytes. Two assumptions are recalled from the literature, not checked: such a model is
as good as a dense one of `sqrt(total * active)` parameters, and the loss is `1.82 + 482 / N^0.348 + 2085 / D^0.366`.

| Active share | Equal dense size | Tokens to the dense loss | Goodput on CPUs, width 5,888 / 4,096 | Speed-up on CPUs | On GPUs |
|---|---|---|---|---|---|
| 1 | 19.75B | 1 | 1 | 1 | 1 |
| 1/2 | 14.0B | 1.5 | 2 / 2 | 1.3 | 0.7 |
| 1/4 | 9.9B | 2.5 | 3.4 / 4 | 1.3 to 1.6 | 0.4 |
| 1/8 | 7.0B | 5.4 | 3.4 / 4.9 | 0.6 to 0.9 | 0.2 |

At best it is 1.3 to 1.6 times sooner, with 1T tokens of data, and only while the volunteers have CPUs: the uplink limits a swarm
to 71,000 tokens/s at width 5,888. Three costs are not in the table. An expert sees 128 rows of a chunk, where matrix products
are less efficient. Local updates and averaging do not shrink with the active share. And a near tie in the router flips
between GPUs, which defeats audits with tolerances.
