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
