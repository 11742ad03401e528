# The first end-to-end version

Tag `baseline-v1`, commit `efacc15b17fbec47c2d50718f8fc5aa143e75737`. It uses 6-bit activations, and has no checker, so
its report of no violations means nothing. To measure it with the current benchmark:

```sh
git worktree add ../baseline-v1 baseline-v1
(cd ../baseline-v1 && python setup.py build_ext --inplace)
PYTHONPATH=../baseline-v1/src taskset -c 0-15 python benchmarks/headline.py
```

## Roofline of `peer.toml`

A middle replica uploads 256 activations and 256 gradients a token. Three links of 40 Mbps therefore carry 29,297
tokens/s at 8 bits, **39,063 at 6 bits**, and 46,875 at 5. Three cores compute about 128,000 tokens/s on Zen 5 in bf16
([stage-compute.md](stage-compute.md)) and **37,506** on Zen 3 in fp32, where compute is the limit.

## Zen 5 (measured, one run, 16 cores of a shared machine)

Goodput is **21,958 tokens/s**, 56% of the roofline, in 128 steps. Audits take 5.1% of compute, and 2.9% of pairs are
missing.

| Seconds | 16 | 30 | 44 | 59 | 75 | 92 | 108 | 123 | 139 | 149 |
|---|---|---|---|---|---|---|---|---|---|---|
| Million tokens | 0.24 | 0.54 | 0.87 | 1.20 | 1.58 | 1.98 | 2.37 | 2.68 | 3.05 | 3.29 |
| Held-out loss | 2.701 | 2.443 | 2.114 | 1.978 | 1.740 | 1.607 | 1.515 | 1.451 | 1.360 | **1.309** |

## Zen 3 (measured, one run, noisy host)

Goodput is **14,018 tokens/s**, 37% of the roofline, in 124 steps. Audits take 4.9% of compute, and 3.8% of pairs are
missing.

| Seconds | 15 | 29 | 43 | 57 | 71 | 83 | 98 | 112 | 128 | 149 |
|---|---|---|---|---|---|---|---|---|---|---|
| Million tokens | 0.15 | 0.36 | 0.55 | 0.77 | 0.97 | 1.16 | 1.38 | 1.58 | 1.82 | 2.10 |
| Held-out loss | 2.826 | 2.444 | 2.391 | 2.117 | 1.923 | 1.797 | 1.707 | 1.596 | 1.502 | **1.414** |

Commit b451508, run just before it on the same cores, had 5% less goodput and was below 1.414 at its evaluation at
133 s: 1.1x sooner. With a 100 s schedule, later and on a quieter host, it had 1.35x the goodput and was below it at
90 s. The baseline was not run with that schedule.

## Figures of 0.2.0

**These were measured with 0.2.0 or a commit before it, and not again since.** Each link has the method and every run.

| Benchmark | Result | Command |
|---|---|---|
| [4,000 `tiny` workers](scale.md#results-of-020) in 24 stages on 238 CPU-starved machines, with churn, a leader restart and a partition | No violation; 120 of 120 cheaters flagged, and no honest node; at most 16.2 s between saves. A coordinator's one thread peaks at 0.99 cores, which bounds the swarm's size | `scenarios/full_scale.toml`, `benchmarks/scale_summary.py` |
| The same without faults | 91% of the goodput for each worker that 240 workers have | `scenarios/scale/` |
| [Churn and cheaters](cheap-faults.md#the-reference-scenario-in-020), 72 `small` workers in 6 stages | 0.98 to 1.05 times the calm twin's time to loss, with 11 to 15% less goodput | `benchmarks/reference.py` |
| [Goodput over the roofline](roofline.md#results-of-020) | 56-90% with a core for each worker; 39-86% on shared cores | `benchmarks/swarm_rate.py` |
| [Recovery](failure-detection.md#results-of-020) | Traffic leaves a failed worker within 1.9 s (p99). The next save comes 3.8 to 5.3 s after a leader fails, and 4.9 to 5.4 s after the restart from a power cut | `benchmarks/faults.py` |
| [Averaging a `20b` stage](real-size-averaging.md#method-and-results-of-020), 150 replicas at 40 Mbps, without weights or passes | 71 s for the last replica; the uplinks allow 66 s. With today's bits, [7 replicas on kernel-shaped links](real-size-averaging.md#kernel-shaped-links-repeated) with busy cores and hops take 46 s | `python -m benchmarks.averaging` |
| [Token efficiency](token-efficiency.md#results-of-020), `small` in 4 stages | AdamW has 1.949 after 50M tokens. With the defaults, 4 replicas have 2.056 after 46M, and 32 have 2.239 after 60M | `benchmarks/convergence` |
| [Detection](audit-policy.md#results-of-020), 52 `tiny` workers | Every cheater was flagged: constant gross ones within 1 saved step, intermittent ones within 4, and subtle ones within 41 | `benchmarks/verification/detection.py` |
| [Defences](audit-policy.md#results-of-020) against 5% and 20% cheaters | Final loss 2.070 and 2.097; 2.146 and 2.269 with defences off; 2.050 without cheaters | `benchmarks/defences.py` |
| [Pay for a CPU second](audit-policy.md#results-of-020) | 0 for each strategy that falsifies work; none earns more than honest nodes | `benchmarks/verification/pay.py` |
| [Transport](transport.md#results-of-020) | A handshake costs the server 1.2-1.5 ms of CPU, and a call with 64 KB 114-129 µs | `benchmarks/transport_cost.py` |
| [Link shaper](link-shaper.md#results-of-020) | Rates within 2.2% of the setting, and round trips within 10% | `benchmarks/shaper_accuracy.py` |
