# Closing the gap to the roofline

**Problem.** Compute-bound swarms reached 29-59% of the roofline, and nobody knew where the rest went.
[The last section](#results-of-020) has the results of 0.2.0. Unless stated, runs are measured on Zen 3 with
`benchmarks/swarm_rate.py`, 4 stages of 3 and a core for each worker.

## Accounting first

`benchmarks/swarm_usage.py` assigns every CPU second of the workers' cores. With the swarm's code unchanged:

| Case | Share reported before | With the corrected benchmark | Passes | Event loop | Idle |
|---|---|---|---|---|---|
| `small`, 4 stages | 47% | 74% | 68% | 7% | 17% |
| `small`, 24 stages on 30 cores | 43% | 74% | 78% | 10% | 2% |
| `tiny`, 24 stages on 30 cores | 29% | 47% | 61% | 25% | 8% |

Half of the gap was the measurement: the stage rate came from an idle machine, whose cores are 40-55% faster, and short
runs included start-up. Later changes raised the roofline, by dropping recomputation and sending fewer bits, so shares
before and after them are not comparable.

## Idle time: the order of passes

A trace of the compute queues showed them filling and draining with a period of about 5 s. Backward passes had priority, so
that gradients would age least. A burst of gradients then blocked forward passes, which afterwards left in a burst
that returned as the next one. The earlier simulation had missed it because its swarm was upload-bound.

Simulated: `benchmarks/routing.py --replica-count 3 --compute-factor 4 --duration-s 160 --order ...`, one seed. Cells
are the share of capacity and the median round trip.

| Order | 4 stages, `queue_factor` 2 | 4 | 24 stages, 2 | 4 |
|---|---|---|---|---|
| Backward first | 75%, 1.15 s | 83%, 1.54 s | 75%, 7.3 s | 81%, 9.7 s |
| **Alternate** | 100%, 1.21 s | 100%, 1.71 s | 96%, 7.4 s | 98%, 10.0 s |
| Forward first | 100%, 1.22 s | 100%, 1.71 s | 98%, 7.4 s | 98%, 10.0 s |

Forward first would let a predecessor starve backward passes. In a variant of the simulator, arrival order reached
85-97%, and pacing the first stage 74-84%. Real `small` swarms, each pair side by side for 65 s:

| `queue_factor` | Tokens/s, backward first | Alternate | Idle | Final loss |
|---|---|---|---|---|
| 4 | 22,613 | 24,832 | 10.6%, 4.8% | 1.520, 1.490 |
| 2 | 19,654 | 21,525 | 14.8%, 8.2% | 1.466, 1.438 |

A factor of 2 gives a lower loss in the same time, also on uneven machines (1.588 against 1.663), for about 10% less
goodput. The default stays 4.

## Other changes

| Change | Result |
|---|---|
| [Kept activations](kept-activations.md) | 15-26% more goodput |
| A taller [AVX2 tile](stage-compute.md#the-register-tile) | 4-7% on an idle machine; within the noise on a busy one |
| An emulated slowdown counts as service time | It had counted as queueing, which shrinks windows. Not measured alone |
| Final evaluation on all cores | Not measured alone |
| `SCHED_BATCH`, so that the event loop wakes less often | Rejected. `tiny`: the loop falls from 18% to 15.4% and goodput rises 3-5%, but round trips are 9% longer and the loss is 0.02-0.04 higher. `small`: no gain |
| Arrival order on the uplink, 24 stages of `small` on Zen 5, one pair | 33,400 against 33,200 tokens/s, and 472 stale refusals against 1,305 |

Wrong guess: that the event loop's 3-5 ms a hop had a hot spot. In `perf` and `cProfile`, half is the interpreter, a
sixth the kernel and a fifth cryptography, and no function of ours has more than 4% by itself. On `small`, over half of
the frames were not those of hops. It needs fewer messages or a native transport; neither is built.

## All changes together

Commit 1b5e7c7 against 70422b7, which also has [entropy coding](entropy-coding.md) and new optimizer defaults for deep
pipelines. Pairs in 4 stages ran side by side, which slows both; those in 24 stages one after the other.

| Case | Tokens/s before | After | Final loss | Loss at equal tokens, interpolated |
|---|---|---|---|---|
| `tiny`, 4 | 137,399; 139,306; 137,175 | 157,885; 164,929; 170,932 | 1.89, 1.90 | 2.11, 2.23 at 3M |
| `tiny`, 4, uneven | 129,757; 130,108; 137,871 | 144,607; 143,062; 142,345 | 1.90, 1.89 | 2.12, 2.14 at 3M |
| `small`, 4 | 17,528; 17,749; 18,269 | 24,430; 24,239; 23,823 | 1.68, 1.54 | 1.78, 1.86 at 0.9M |
| `small`, 4, uneven | 17,302; 15,111; 16,978 | 21,502; 19,074; 22,775 | 1.81, 1.68 | 1.92, 2.00 at 0.8M |
| `medium`, 4 (fa75fd2) | 1,273 | 1,697 | 2.229, 2.253 | Worse: the runs had 0.24M and 0.27M |
| `tiny`, 24 on 30 cores (5884c9e) | 63,716 | 64,638 | 2.258, 2.259 | 2.38, 2.36 at 3M |
| `small`, 24 on 30 cores (5884c9e) | 7,932 | 8,709 | 2.162, 2.219 | Worse: the runs had 0.76M and 0.84M |

Losses are medians, before and after. At equal tokens the faster run has had fewer steps and less of its learning-rate
decay. Only `small` in 4 stages turns its goodput into a lower loss in runs this short. The single `medium` and 24-stage
`small` pairs ended 0.02 and 0.06 higher, after 12 and 18 steps; whether that is noise is not known.

## Seen in 24 stages, and not fixed

- Windows take 60-70 s to open on `tiny` and `small`, and about 130 s on `medium`.
- Screens of honest updates failed 8 times in about 32,000, with `screen_update` errors of 0.91-0.97 against a limit of 0.9.
  Nobody was flagged, but an alarm held the save for about 3 s on `tiny` and 28 s on `medium`.

## Results of 0.2.0

The target is 85% of the roofline. **It is missed in 9 of the 12 cases.** `medium` in 4 even stages reaches it within
the noise of the measurement, and `tiny` and `small` in 24 uneven stages each reach it on one of two setups.

Every figure is measured, with audits, signatures, TLS and saving on, and 3 replicas a stage. No run flagged an honest
node or violated a promise.

```sh
taskset -c 0-15 python benchmarks/swarm_rate.py --model small --duration-s 55 --warmup-s 18 [--uneven]
python benchmarks/swarm_rate.py --model small --stage-count 24 --duration-s 115 --warmup-s 55
```

### Definitions

The roofline is the lesser of two limits, each that of the weakest stage.

| Term | Meaning |
|---|---|
| Upload limit | The uplinks divided by the bytes that `Forward` and `Backward` messages really took, receipts included |
| Compute limit | A middle stage's single-process rate without recomputation, **with all the workers' cores busy**; the mean of a measurement before the run and one after it |
| Goodput | The least-squares slope of saved tokens, after the warm-up |
| Even | 40 Mbps and a 100 ms round trip |
| Uneven | A fifth of the machines has a third of the compute and 10 Mbps; round trips are 50-200 ms |

The machines are virtual and their hosts are shared. On Zen 3, a core trains `small` at 15,000 tokens/s alone and at
10,000 when all 32 are busy, and the two measurements of one run differ by up to 30%. A compute-bound share is therefore
uncertain by about 10 points. The [CPU shares](#where-the-cpu-time-goes) repeat within 2 points.

### One core a worker

**4 stages:** AMD EPYC Zen 3 (AVX2, fp32), source of 5884c9e; `tiny` at 70422b7, beside another swarm. The coordinator
and the referee have two further cores.

| Model | Machines | Seconds | Tokens/s of each run | Roofline | Share | Final loss at tokens |
|---|---|---|---|---|---|---|
| `tiny` | even | 35 | 157,900; 164,900; 170,900 | 252,000, upload | 63%, 66%, 68% | 1.87-1.90 at 4.9-5.4M |
| `tiny` | uneven | 35 | 144,600; 143,100; 142,300 | 252,000, upload | 57%, 57%, 56% | 1.89-1.91 at 4.6M |
| `small` | even | 55 | 32,100; 27,300; 26,300 | 40,900-42,700, compute | 77%, 67%, 62% | 1.51-1.57 at 1.4-1.6M |
| `small` | uneven | 55 | 23,600; 23,500; 23,100 | 30,300-33,600, compute | 70%, 78%, 72% | 1.73-1.75 at 1.15M |
| `medium` | even | 190 | 2,761; 2,617 | 2,930-3,180, compute | **87%, 89%** | 2.14 at 0.45M |
| `medium` | uneven | 190 | 1,984 | 2,434, compute | 82% | 2.20 at 0.33M |

In those `medium` runs the passes had 82-83% of the CPU time, so the rest of the share is drift of the host. Beside another
swarm, one run of fa75fd2 reached 71%.

**24 stages:** nine 8-core AMD EPYC Zen 5 machines (bf16) with 8 workers each, commit 49d6c85, one run each. They ran
the benchmark's scenarios with [`prepare-machines`](../docs/reference/testbed.md#several-machines). The network's tunnels use the same
cores, the stage rate was measured only before the runs, and `kept_activation_mib` was half of its default.

| Model | Machines | Seconds (warm-up) | Tokens/s | Roofline | Share | Final loss at tokens |
|---|---|---|---|---|---|---|
| `tiny` | even | 110 (60) | 132,000 | 172,900, upload | 76% | 2.17 at 9.9M |
| `tiny` | uneven | 130 (65) | 73,600 | 81,800, upload | **90%** | 2.17 at 7.7M |
| `small` | even | 150 (60) | 33,200 | 45,300, upload | 73% | 1.78 at 3.8M |
| `small` | uneven | 170 (80) | 17,000 | 21,400, upload | 79% | 1.91 at 2.6M |
| `medium` | even | 400 (130) | 4,826 | 8,578, compute | 56% | 1.99 at 1.6M |
| `medium` | uneven | 400 (130) | 2,221 | 2,859, compute | 78% | 2.14 at 0.75M |

### 72 workers on 30 cores

24 stages on Zen 3, source of 5884c9e, one run each. `medium` is not measured here.

| Model | Machines | Seconds (warm-up) | Tokens/s | Roofline | Share | Final loss at tokens |
|---|---|---|---|---|---|---|
| `tiny` | even | 85 (45) | 64,600 | 166,600, compute | 39% | 2.26 at 4.3M |
| `tiny` | uneven | 85 (45) | 52,600 | 85,500, upload | 62% | 2.37 at 3.3M |
| `small` | even | 115 (55) | 8,709 | 12,036, compute | 72% | 2.22 at 0.84M |
| `small` | uneven | 115 (55) | 7,656 | 8,951, compute | **86%** | 2.22 at 0.77M |

### Where the CPU time goes

Percent of the workers' cores in the first even Zen 3 run of each case. Passes include quantizing, hashing and signing.

| Work | `tiny`, 4 | `small`, 4 | `medium`, 4 | `tiny`, 24 | `small`, 24 |
|---|---|---|---|---|---|
| Passes | 66.5 | 78.8 | 83.4 | 68.7 | 81.3 |
| Event loop: messages, TLS, verification, link shaper | 17.3 | 8.6 | 2.0 | 23.0 | 9.6 |
| Averaging and saving | 0.6 | 2.7 | 5.2 | 0.5 | 2.1 |
| Local updates, with their evidence | 1.9 | 2.3 | 1.8 | 1.8 | 2.4 |
| Audits and screens, probation included | 1.9 | 2.5 | 4.9 | 1.6 | 2.5 |
| Other | 1.1 | 0.8 | 0.6 | 1.5 | 1.3 |
| Idle | 10.7 | 4.3 | 2.1 | 2.9 | 0.8 |

### Causes of the misses

| Case | Cause |
|---|---|
| `tiny` on Zen 3 | The CPU is full before the uplink is. A hop's passes take 12-15 ms against 8-10 ms in the benchmark, with recomputation and the codec, and the event loop adds 3-5 ms |
| `small` on Zen 3 | Work besides the passes takes 17%, half of it in the event loop, and a hop's passes take 3-24% longer than in the benchmark |
| `medium`, 4 uneven stages | The weakest stage's fast replicas are saturated. Averaging, audits and updates take about 11% of all cores |
| `tiny` and `small`, 24 stages, a core each | Audits and averaging take 5-10% of the uploaded bytes and TCP 4%. In the even `small` run the uplinks idle for 16%, probably because some stage is always slowed by an audit; that is not measured |
| `medium`, 24 stages | Passes take 20% longer than in the benchmark, other compute adds 14%, and cores idle for about 20%. Early stages probably reached their memory limit and recomputed. The current, doubled limit is not measured |
