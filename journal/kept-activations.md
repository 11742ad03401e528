# Keeping activations or recomputing them

**Problem.** Recomputing the forward pass is a quarter of a hop's products. It was kept because a backward pass must be
a pure function that an auditor can replay, and local weights change four times a step, so activations from the forward
pass belong to weights that no longer exist.

## Options

| Option | Result |
|---|---|
| Recompute with the current weights | The starting point, and still the fallback |
| Old activations with the current weights | Not built: the pass would name two sets of weights, and would be the gradient of neither |
| **Keep the activations and their weights** | Chosen. The backward receipt names the forward pass's weights, so a replay with recomputation gives the same bits, and the audit needed no change |

An update copies the executor only while a kept pass uses it. The limit counts traces and copies of the weights.
Reusing old executors was dropped: a new one costs 1.7 ms on `medium`, of 30 ms for the update.

## Gain

`benchmarks/swarm_rate.py --set kept_activation_mib=...`, 4 stages of 3, a Zen 3 core for each worker. The two runs of a
row ran side by side. `small` and `medium` are at dfc2dec, before passes alternated; `tiny` ran one after the other at 3c682e6.

| Case | Tokens/s, recomputed | Kept | ms a hop | Final loss (tokens), recomputed | Kept |
|---|---|---|---|---|---|
| `small`, 70 s | 15,773 | 19,911 | 67, 55 | 1.686 (1.02M) | 1.525 (1.27M) |
| The same, cores swapped | 16,165 | 19,624 | 65, 56 | 1.632 (1.06M) | 1.520 (1.28M) |
| `medium`, 140 s | 1,143 | 1,314 | 920, 774 | 2.477 (0.12M) | 2.418 (0.16M) |
| `tiny`, 40 s | 166,034 | 180,475 | 12.6, 11.0 | 1.773 (6.3M) | 1.735 (6.7M) |

Wrong guess, in [routing.md](routing.md) at first: that weights a round trip older would cost loss. At 0.71M tokens `small` has
1.96 with kept activations, and 1.98-2.01 (interpolated) without. In 24 stages the effect on loss is not measured alone.

## Costs

A kept microbatch takes 2.9 MiB on `tiny`, 5.7 on `small` and 22 on `medium`.

- **Memory** grows with the microbatches in flight. In 24 stages, workers averaged 471 MiB PSS on `small` with a limit
  of 512 MiB, and 1,266 MiB on `medium` with 1,024. The first stage's windows reached 150 microbatches of `small`, or
  850 MiB, so the limits were doubled. `tiny` keeps only 8 MiB, which holds its passes of single sequences, because thousands of its workers share machines.
- **Audits** rose from 3.4-3.7% of compute to 4.2% in the `small` runs, probation included, and from 8.5% to 11% in
  the short `medium` run. An auditor still recomputes, and now replays every forward pass, because each shares its
  weights with a backward pass. Reusing the forward replay's traces should recover most of that; it is not built.
- **The roofline rises too,** by about 30%, so the share of it falls while goodput rises.
- A large stage lends its only copy of the weights to audits, so it cannot keep passes even on a machine with spare memory.
