# Measuring time to loss

## Problem

The headline is a ratio against hivemind, and timings drift on a shared machine. The plan was three alternating 600 s
hivemind runs on a dedicated 32-core machine. [The manual](../docs/benchmarks.md) has the current figures.

## What failed

The dedicated machine was assumed to have the development machine's CPU. It has AVX2 and no bf16. All three hivemind
slots, which used bf16, exceeded their 760 s timeout, and printed nothing because output was collected at the end. The
`baseline-v1` and roofline runs beside them were lost too. With `--precision fp32` and 5 snapshots instead of 12,
hivemind finished in 664 s, so emulated bf16 is the likely cause. Check the CPU flags first, and give each job its own
timeout and output file.

The remaining time allowed one tuned hivemind run there and one reference pair, instead of three each.

## Activation bits on a compute-bound CPU

Commit 454412f with `--set queue_factor=4.0 offset_bits=1`, `peer.toml`, three pairs side by side on 16 cores each of
the dedicated machine (measured; the CPU model was not recorded for these runs):

| Bits | Tokens/s | First evaluation at or below 1.43, s | Loss at 150 s | Audit share |
|---|---|---|---|---|
| 5 | 18,766; 20,637; 20,132 | 132; 108; 107 | 1.259; 1.243; 1.258 | 0.030-0.034 |
| 4 | 19,111; 20,814; 20,726 | 115; 106; 129 | 1.257; 1.251; 1.252 | 0.029-0.031 |

Wrong guess: 4 bits were to give 3x hivemind's rate. They gain 1-3% here, because the links are not the limit.

## Observations

- The loss depends on steps and on the schedule more than on tokens. On Zen 5, a run with 30% fewer tokens and 8% fewer
  steps ended only 0.04 higher. Loss at equal tokens therefore favours the slower run, whose rate has decayed further.
- The referee evaluates every 15 s on Zen 5 and every 25-47 s on Zen 3. The headline uses the first evaluated step
  below the target instead of interpolating, which can only understate our ratio.
- Compute-bound swarms reach about half of the single-process rate; upload-bound ones reach three quarters of the link.
  The gap has not been profiled. A worker's one core also runs TLS, quantization, hashing and the outer step.

## Before entropy coding

These were the headline figures of commit 679239c on Zen 5. The tuned hivemind run followed the others once, instead of
alternating with them.

| Run | Tokens/s | Time to 1.489 | Loss at 2.8M tokens | Final loss |
|---|---|---|---|---|
| swarmpipe, three runs | 35,222; 34,229; 34,956 | 95; 85; 77 s | 1.48; 1.43; 1.45 | 1.125; 1.107; 1.115 |
| swarmpipe on kernel-shaped links (084a222) | 35,689 | 97 s | | 1.204 |
| hivemind, tuned | 8,904 | 600 s | 1.71 | 1.489 |
| hivemind, fastest | 13,949; 13,790; 13,289 | never | | 2.67-2.81 |

Commit b451508 on Zen 3, in fp32 and on a noisy host, was compute-bound: 13,298 and 18,893 tokens/s, against 10,650 and
10,820 for hivemind's fastest setting (4,164 in a third run). It reached hivemind's 1.605 after 133 s and 90 s.

## Three alternating rounds

`benchmarks/compare.py` ran them at commit d6da512. Goodput rose by a third, the time to hivemind's loss fell from 85 s to
68 s, and the loss at 150 s from 1.115 to 1.061 (medians).

- **The loss at 2.8M tokens rose**, from 1.45 to 1.51. Those tokens now arrive after 60 s instead of 80 s, in fewer steps
  and before the decay begins. [entropy-coding.md](entropy-coding.md) has the control at an equal token rate.
- **hivemind's result depends on its seed**: 1.485, 1.530 and 1.652. Seed 0 is the one that it was tuned on, and repeats
  the earlier 1.489. The headline uses that lowest loss for all rounds.
- **A 45 s run understates hivemind's rate**, since its first 15 s are a third slower. The ratio is given both ways.

## Results of 0.2.0

Every figure is measured, with audits, signatures, TLS and saving on. Losses are held-out nats a byte.

| Target | Result |
|---|---|
| hivemind's 600 s loss at least 4x sooner | **Met**: 8.8x, the median of three rounds; 6.3x on kernel-shaped links |
| At least 2x hivemind's tokens/s, aiming for 3x | **Met**: 3.4x, or 3.1x without start-up. This needs CPUs with bf16 |
| 85% of the roofline | **Missed** in most cases; see [roofline.md](roofline.md#results-of-020) |
| Churn and cheaters add at most 15% to the time to loss | **Met**: 0.98-1.05x in three pairs; see [reference.md](cheap-faults.md#the-reference-scenario-in-020) |

### Against hivemind

`scenarios/peer.toml`: `small`, 4 stages of 3 replicas, one core each, 40 Mbps and a 100 ms round trip. Commit d6da512,
on 16 of 32 cores of an AMD EPYC Zen 5 virtual machine with bf16; other jobs ran on the rest. The rows are in the order of
the runs, and each round has its own seed.

Our learning rate decays over 150 s, hivemind's over 600 s. hivemind is [tuned](hivemind-baseline.md)
separately for loss and for throughput. 1.485 is the lowest loss that it reached, and 1.43 the lowest of a simulation of
it. A time to loss is that of the first *evaluated* step at or below it, so ours are late by up to 19 s.

![Held-out loss against time and tokens](images/peer-loss-0.2.0.svg)

| Round | Run | Tokens/s | Time to 1.485 | Time to 1.43 | Loss at 2.8M tokens | At 5.2M | Final loss |
|---|---|---|---|---|---|---|---|
| 1 | hivemind, tuned, 600 s | 8,903 | 600 s | never | 1.68 | 1.49 | 1.485 |
| | **swarmpipe** | **47,421** | **68 s** | 82 s | 1.51 | 1.18 | 1.036 |
| | hivemind, fastest, 45 s | 13,858 | never | never | | | 2.716 |
| | `baseline-v1` | 22,388 | 107 s | 118 s | 1.37 | | 1.280 |
| 2 | hivemind, tuned, 600 s | 8,766 | never | never | 1.74 | 1.53 | 1.530 |
| | **swarmpipe** | **46,762** | **77 s** | 77 s | 1.53 | 1.20 | 1.077 |
| | hivemind, fastest, 45 s | 13,244 | never | never | | | 2.738 |
| | `baseline-v1` | 21,483 | 119 s | 119 s | 1.42 | | 1.313 |
| 3 | hivemind, tuned, 600 s | 8,699 | never | never | 1.84 | 1.65 | 1.652 |
| | **swarmpipe** | **44,103** | **68 s** | 84 s | 1.51 | 1.16 | 1.061 |
| | hivemind, fastest, 45 s | 13,494 | never | never | | | 2.720 |
| | `baseline-v1` | 21,439 | 108 s | 118 s | 1.37 | | 1.292 |
| | swarmpipe, kernel-shaped links | 46,677 | 95 s | 95 s | 1.59 | 1.22 | 1.096 |

| Ratio | Rounds 1, 2, 3 | Median |
|---|---|---|
| Time to hivemind's lowest loss, 1.485 | 8.8, 7.8, 8.8 | **8.8x** |
| Time to the final loss of the same round's hivemind | 8.8, 7.8, 11.3 | 8.8x |
| Time to 1.43, against 600 s | 7.3, 7.8, 7.1 | 7.3x |
| Tokens/s over hivemind's fastest | 3.4, 3.5, 3.3 | **3.4x** |
| The same without the first 15-19 s of either | 3.1, 3.2, 3.0 | 3.1x |
| Time to the final loss of `baseline-v1` | 1.5, 1.5, 1.4 | 1.5x |
| Tokens/s over `baseline-v1` | 2.1, 2.2, 2.1 | 2.1x |

- **At equal tokens** our loss is below hivemind's and above that of `baseline-v1`. By 2.8M tokens the baseline has taken
  twice our steps and most of its decay. At equal token rates, the [smaller tensors](entropy-coding.md) cost
  no measurable loss.
- **Kernel-shaped links** are hivemind's own, with our shaper off and the upload rate unknown to the workers. That is one
  run. Its median round trip is 1.08 s, and it saves 107 steps instead of 131-135.
- **Without bf16** the swarm is compute-bound, at [26,000 to 32,000 tokens/s](roofline.md#results-of-020) on Zen 3. hivemind was not
  run beside it.
- Audits take 3.3-3.7% of our compute, and at most 0.16% of `(batch, stage)` pairs are missing. No run flagged an honest
  node or violated a promise. In all three rounds, `transformers` computes the report's loss from the export to five
  decimals.

[A later section](#030-against-020-and-hivemind) has the commands.

### Where the uplink goes

The middle stages are upload-bound. These are their six uplinks in three runs of 60 s on 13 of the same cores, before the
change to one priority for both directions. Short runs overstate audits, because new workers are on probation.

| Activations | Gradients | Contributions | Publications | Audits, screens | Other | TCP, IP, TLS | Idle |
|---|---|---|---|---|---|---|---|
| 45-47% | 30-31% | 5% | 2.6% | 6-8% | 1% | 3.5% | 2-6% |

| Bits a value, activation + gradient | Upload limit, tokens/s | Share of the three rounds, without start-up |
|---|---|---|
| Sent, receipts included: 4.3 + 2.85 | 65,600 | 69-75% |
| Configured: 4.5 + 3 | 62,500 | 72-79% |

```sh
python benchmarks/headline.py --duration-s 60 --output-directory runs/peer && python benchmarks/uplink.py runs/peer
```

## Commit 5bc8011 against 0.2.0

`scenarios/peer.toml` trains `small` in 4 stages of 3 replicas for 150 s, with one core each, 40 Mbps and a 100 ms round trip. The
baseline is [a SWARM pipeline on hivemind](../benchmarks/hivemind/README.md), [tuned](hivemind-baseline.md) separately for its
loss at 600 s and for throughput. Losses are held-out nats a byte. A time to loss is that of the first evaluated step at or below it.

0.2.0 against commit 5bc8011, which precedes the final codec and optimizer defaults. The runs alternated on 16 cores of an otherwise idle 32-core
machine; cells are the three runs in order. `taskset -c 0-15 python benchmarks/headline.py` makes one run.

| | 0.2.0 | 5bc8011 |
|---|---|---|
| Time to 1.485, hivemind's lowest loss at 600 s | 99, 103, 89 s | 95, 78, 81 s |
| Final loss | 1.166, 1.129, 1.136 | 1.077, 1.099, 1.058 |
| Tokens/s | 23,528; 28,778; 28,160 | 28,388; 33,922; 32,106 |
| Saved steps | 94, 106, 104 | 142, 145, 144 |
| Median round trip | 1.40, 1.25, 1.23 s | 0.93, 0.86, 0.89 s |
| Audits' share of compute | 3.2, 3.0, 3.6% | 3.9, 3.9, 4.1% |

Later [shorter runs](operating-point.md#the-exponent-follows-the-critical-batch) cover upload-bound machines and `reference.toml`. In the table, the median time to that loss is 1.2 times shorter, and the median goodput 1.14 times higher. Evaluations are up to 38 s apart, so the times are
coarse. No run had a violation, a crash or an honest flag.

hivemind was not run again: 1.485 is from [the comparison with 0.2.0](time-to-loss.md#results-of-020), on another machine, where
0.2.0 reached it in 68 s. These commands repeat that comparison:

```sh
benchmarks/hivemind/install.sh ../hivemind
git worktree add ../earlier COMMIT && (cd ../earlier && python setup.py build_ext --inplace)
taskset -c 0-15 python benchmarks/compare.py ../hivemind ../earlier peer.jsonl    # as root; three alternating rounds, about an hour
taskset -c 0-15 benchmarks/kernel_links.sh ../hivemind runs/kernel               # swarmpipe on hivemind's kernel-shaped links
python benchmarks/plot_loss.py peer.jsonl peer-loss.svg --max-loss 3.3
```

## Results of 0.3.0

### The emulated 20B run

`scenarios/emulated_20b.toml` has 192 workers in 24 stages, with 40 Mbps uplinks, 50-200 ms round trips, 15% churn an hour and 16
cheaters. Real processes train `tiny` with the [emulated](../docs/reference/testbed.md#emulation) costs of `20b`, 60 times faster. It needs
[11 machines](../docs/reference/testbed.md#several-machines), with six cores on each of the workers' nine.

The baseline is 24c517a, the first commit that runs 0.2.0's pipeline under emulation, on two-core machines. Each run decays its rate over its own
duration. The runs share one seed, and ran on separate machines instead of alternating.

![Held-out loss against time and tokens](images/emulated-loss.svg)

| | 24c517a, 1,440 s | 838c7d7, 480 s | 20ef8ea and 908d367, 360 s |
|---|---|---|---|
| Final held-out loss | 1.467, 1.467, 1.525, 1.461 | **1.389** | **1.448, 1.455** |
| Tokens/s | 2,450; 2,408; 2,367; 2,319 | 2,499 | 2,498; 2,442 |
| Saved steps | 78, 76, 71, 83 | 149 | 116, 114 |
| Round trip in emulated seconds, p50 / p99 | 1,211 / 2,222 (the last run) | 210 / 349 | 208 / 342; 206 / 339 |
| Honest hops unpaid | 13.2 to 16.0% | 2.0% | 1.9, 2.0% |
| Missing pairs | 9.6 to 11.0% | 1.0% | 1.1, 0.9% |
| Audits' share of compute | 3.7 to 3.8% | 4.3% | 4.8, 4.8% |

No run had a violation, an honest flag or dishonest credit, but the single referee fell behind with audits. Without faults, 838c7d7 has 2,780 tokens/s, which is 74% of the baseline's (one run each). The gain includes retuned rates, and
excludes the faster [kernels](integer-products.md). Only the baseline's last run has [the later corrections](emulation.md#the-baseline-with-the-same-corrections) of the emulation, and it was slightly short of CPU time.

**The same loss in a quarter of the time holds for these 100 steps, but not for 1,000.** In [a long emulated pair](delay-and-compression.md#a-long-run-against-020)
without faults, 0.2.0's settings ended at 2.568, and 0.3.0's at 2.78 in a third of the time.

### The scale model

`scenarios/scale_model.toml` trains `tiny` on 192 slowed workers in 24 stages, without faults. The runs alternated on 32 idle cores, with
`benchmarks/headline.py --scenario FILE --duration-s S`. 0.3.0 reaches the same loss
in half the time at half the goodput, which is also shown only for about 100 steps.

| Three runs | 0.2.0, 480 s | 41ea87f, 240 s |
|---|---|---|
| Final held-out loss | 1.432, 1.399, 1.412 | 1.432, 1.415, 1.393 |
| Tokens/s | 10,636; 10,757; 10,481 | 4,896; 5,234; 5,589 |
| Saved steps | 77, 80, 78 | 88, 96, 101 |

`scale_model_churn.toml` adds churn and cheaters. Other load on the host slowed 0.2.0's second run and 0.3.0's first two. No run had a violation or an honest flag.

| Three runs | 0.2.0, 480 s | 838c7d7, 240 s |
|---|---|---|
| Final held-out loss | 1.435, 1.528, 1.464 | 1.504, 1.473, 1.414 |
| Tokens/s | 8,083; 6,210; 7,617 | 4,135; 4,366; 5,234 |
| Honest hops unpaid | 13.3, 16.7, 16.3% | 4.5, 4.0, 3.1% |
| Missing pairs | 9.2, 12.3, 11.7% | 2.4, 1.7, 1.3% |
| Optimizer states lost | 61, 70, 56 | 0, 0, 0 |

## 0.3.0 against 0.2.0 and hivemind

![Held-out loss against time and tokens](../docs/images/peer-loss.svg)

`scenarios/peer.toml` trains `small` in 4 stages of 3 replicas, with one core each, 40 Mbps and a 100 ms round trip.
These runs alternated on 16 cores, with `python benchmarks/headline.py --seed N [--duration-s 50]`. Each decays its rate over its own duration.

| Seeds 1, 2 and 3 | 0.2.0, 150 s | 838c7d7, 150 s | 838c7d7, 50 s |
|---|---|---|---|
| Final held-out loss | 1.064, 1.080, 1.054 | 0.993, 1.078, 1.066 | 1.377, 1.393, 1.421 |
| Tokens/s | 47,022; 46,858; 45,626 | 45,885; 44,960; 42,867 | 47,339; 43,048; 37,262 |

The two versions are about equal here. [A tuned SWARM pipeline on hivemind](../benchmarks/hivemind/README.md) reached 1.485, 1.530 and 1.652 in 600 s, so this
version needs a twelfth of that time. A run of 40 s, on shared cores, ended at 1.553. hivemind ran
[earlier, on another machine](time-to-loss.md#results-of-020), where 0.2.0 had about the same goodput as here. `benchmarks/compare.py` repeats that comparison.

On `scenarios/upload_bound.toml`, two runs of 90 s ended at 1.651 and 1.674, which [misses](operating-point.md#against-020-measured) the 1.523 that 0.2.0 has after 180 s.
