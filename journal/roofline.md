# Closing the gap to the roofline

**Problem.** Compute-bound swarms reached 29-59% of the roofline, and nobody knew where the rest went.
[docs/roofline.md](../docs/roofline.md) has the current figures. Unless stated, runs are measured on Zen 3 with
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
