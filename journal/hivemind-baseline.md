# Tuning the hivemind baseline

## Problem

Time to loss is measured against the held-out loss that a SWARM pipeline on hivemind has after 600 s. The existing
baseline had been tuned for tokens a second only, with a constant learning rate and no held-out loss. A ratio against
an untuned baseline would mean nothing.

## Method

`benchmarks/hivemind` trains on our training split and evaluates `read_heldout(config, "report", 256)`. Workers copy
their weights in memory at fixed times, and evaluation runs afterwards, so it costs hivemind nothing. The learning rate
warms up linearly (10 s in short runs, 20 s in full ones) and decays linearly to zero. Time starts when all nodes are
ready. hivemind has 16 cores: 12 for workers, 3 for trainers, 1 for the delay line.

Hardware: a 32-core AMD EPYC (Zen 5) virtual machine whose other cores were loaded. Every row is one run with seed 0.
"Step" is the sequences in each AdamW step of one replica; "in flight" is microbatches x sequences.

## Short runs (measured, and simulated afterwards)

| Seconds | In flight | Step | Rate | beta1 | Averaging, s | Tokens/s | Loss | Simulated loss |
|---|---|---|---|---|---|---|---|---|
| 100 | 96 x 4 | 32 | 2e-3 | 0.9 | 10 | 13,844 | 2.614 | 2.797 |
| 100 | 96 x 4 | 32 | 7e-4 | 0.9 | 10 | 14,326 | 2.600 | 2.639 |
| 100 | 96 x 4 | 32 | 2e-3 | 0.5 | 10 | 14,111 | 2.542 | 2.466 |
| 100 | 48 x 4 | 12 | 2e-3 | 0.9 | 5 | 10,793 | 2.623 | 2.613 |
| 100 | 72 x 2 | 6 | 2e-3 | 0.9 | 5 | 11,566 | 2.610 | 2.730 |
| 40 | 40 x 2 | 8 | 1e-3 | 0.5 | 5 | 8,499 | 2.527 | 2.539 |

The plan to bracket the rate with 100 s runs failed: they all end on one plateau near 2.6. The last row showed why.
With a quarter of the tokens it beats the others, so gradient delay limits this system, not throughput. The setting
with the most tokens a second keeps 384 sequences in flight, and momentum adds to that delay.

## Search at 600 s (simulated)

There was time for about three real runs, so `simulation.py` ran 21 settings, one a core. Microbatches have 2 sequences
and replicas average every 5 s. Throughput is measured for 40 and 72 in flight, and extrapolated for 12 and 24.

| In flight (tokens/s) | Step | beta1 | Loss by learning rate |
|---|---|---|---|
| 12 (3,300) | 8 | 0.5 | 2e-3: 1.580 |
| 24 (6,000) | 4 | 0.5 | 1e-3: 1.611 |
| 24 | 8 | 0.5 | 5e-4: 1.574; 1e-3: 1.446; 2.5e-3: 1.708 |
| 24 | 8 | 0.8 | 1e-3: 1.461 |
| 24 | 16 | 0.2 | 1.4e-3: 1.497 |
| 24 | 16 | 0.5 | 1e-3: 1.544; 2.5e-3: 1.448 |
| 24 | 16 | 0.8 | 1e-3: 1.597 |
| 40 (8,500) | 2 | 0.5 | 4e-4: 1.734 |
| 40 | 8 | 0 | 1e-3: 1.698 |
| 40 | 8 | 0.5 | 4e-4: 1.529; **1e-3: 1.429**; 2.5e-3: 1.709 |
| 40 | 8 | 0.9 | 1e-3: 1.505 |
| 40 | 24 | 0.5 | 1e-3: 1.522; **2.5e-3: 1.439** |
| 72 (11,500) | 16 | 0.5 | 4e-4: 1.602; 1e-3: 1.444 |
| 72 | 48 | 0.5 | 2.5e-3: 1.515 |

The optimum is flat: 24 to 72 in flight all reach 1.43-1.45 when the rate is near 1e-4 times the step.

## Choice and result (measured)

The defaults lie between the two best rows: 40 x 2 in flight, step 12, rate 1.4e-3, beta1 0.5. That exact setting was
not simulated. One real run gave 9,295 tokens/s, with no RPC error and all 1,440 averaging calls complete:

| Seconds | Tokens | Loss, mean of replicas | Loss, one replica |
|---|---|---|---|
| 60 | 0.56M | 2.446 | 2.507 |
| 150 | 1.40M | 2.019 | 2.062 |
| 300 | 2.81M | 1.758 | 1.783 |
| 450 | 4.22M | 1.571 | 1.582 |
| 600 | 5.58M | **1.509** | 1.509 |

This is 0.08 above the best simulated loss, and the cause is unknown. The simulation averages instantly, routes
uniformly, and omits 8-bit rounding and RMSNorm gains; on short runs its error was -0.08 to +0.18. The real optimum may
therefore be elsewhere, between 1.43 and 1.51. A time-to-loss claim should state the time to both values, and a
throughput claim should use hivemind's fastest setting (about 14,000 tokens/s), not this one.

Not tried: a second real setting or seed at 600 s, 96 x 4 at 600 s, other initializations, gradient clipping, other
optimizers, `hivemind.Optimizer` and blockwise quantization.
