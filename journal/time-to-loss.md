# Measuring time to loss

## Problem

The headline is a ratio against hivemind, and timings drift on a shared machine. The plan was three alternating 600 s
hivemind runs on a dedicated 32-core machine. [docs/performance.md](../docs/performance.md) has the current figures.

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
