# Token efficiency against AdamW

**Problem.** Reach the loss that tuned synchronous AdamW has after 50M tokens within 65M, at 4, 32 and 128 replicas a
stage. The references are 1.949 for `small` and 2.686 for `tiny`, in 4 stages, with 8,192 tokens a step
([optimizer.md](optimizer.md#against-adamw-on-text)). The corpus has 42M tokens, so 65M are 1.55 epochs, against AdamW's 1.2.
Every row is one run with one seed. A `small` run takes about three core-hours, so most rows change several settings at once.

## The lever

A step lasts about one round trip, so it holds about the tokens in flight. The window keeps every uplink full, which
makes that 13,000 to 15,000 tokens for each replica of a stage. Options for fewer:

| Option | Result |
|---|---|
| A shorter `step_interval_s` | No effect: the leader lengthens it to follow the round trip |
| `queue_factor` 0.01 | The window falls to 1 (measured: 3,600 tokens/s at 4 replicas). Sizes in between depend on the CPU load, so an operator cannot select one |
| `max_window_size` | Added. Goodput is about replicas x window x microbatch tokens / round trip: 65,000 by that formula at 32 replicas and a window of 3, and 56,000 measured |

## `small`, emulated

65M tokens. Unless a row says otherwise, steps take 1.2 s, the round trip 0.85 s and a save 0.7 s. Rates are outer / local.

| Replicas | Tokens a step | Rates | Other changes | Loss |
|---|---|---|---|---|
| 4 | 73,728 | 0.0042 / 2.5e-4 | None: the defaults | 1.977 |
| 4 | 73,728 | 0.0025 / 1.5e-4 | | 1.955 |
| 4 | 73,728 | 0.0017 / 1.5e-4 | Weight decay 0.7 | 1.959 |
| 4 | 36,864 | 0.002 / 1.2e-4 | Round trip and save 0.65 s, `gradient_weight` 0.35, `decay_fraction` 0.7 | 1.947 |
| 32 | 589,824 | 0.0042 / 2.5e-4 | None: the defaults | 2.280 |
| 32 | 131,072 | 0.0035 / 2.5e-4 | | 2.033 |
| 32 | 65,536 | 0.0025 / 1.5e-4 | Microbatches of 1 | 2.009 |
| 32 | 65,536 | 0.0025 / 3e-4 | Microbatches of 1, 2 local steps | 1.975 |
| 32 | 45,056 | 0.0022 / 4.2e-4 | Steps 1.5 s, round trip 0.55 s, 2 local steps, `gradient_weight` 0.4, `decay_fraction` 0.7 | 1.950 |

- At similar steps and equal rates, 32 replicas are 0.05 behind 4. Each sees an eighth of the hops, so its local updates have less
  weight and more noise. Fewer local steps at a higher rate recover 0.03.
- Halving the step at 4 replicas gained only 0.008. It passes AdamW by 0.002, far less than the spread between seeds, and
  the reference is the best of four settings. No real swarm has run the two smallest windows to the end.
- The last row is 0.0005 behind AdamW, at about an eighth of the default goodput. It assumes a save of 0.72 s; real 32-replica
  runs took 0.92 s. A first attempt with a local rate of 2e-4 was stopped once the two rows before it were known.
- Less weight decay lowered the last tenth's training loss (1.933 against 1.948) and not the held-out loss, as one expects on repeated data.
- The rows with 45,056 and 36,864 tokens a step use entropy-coded activations, and the others fixed-rate 5-bit ones.

## `small`, measured

Real swarms on 8-core virtual machines, with 40 Mbps and 100 ms links, at commits before entropy coding and kept activations.
The testbed evaluates the first 256 of the emulator's 512 held-out sequences.
That half is harder: the weights that score 1.947 above score 1.976 on it. Subtract about 0.03 to compare with AdamW.

| Replicas | Settings | Tokens/s | Steps | Tokens | Loss |
|---|---|---|---|---|---|
| 4 | Defaults | 41,500 | 776 | 45.6M | 2.056 |
| 4 | Rates 0.0027 / 1.6e-4 | 44,100 | 991 | 61.7M | 1.981 |
| 32 | Defaults | 258,900 | 144 | 59.6M | 2.239 |
| 32 | `max_window_size` 3, rates 0.003 / 2e-4 | 56,100 | 745 | 68.4M | 2.017 |

The two 4-replica runs overlapped on the same machines. The last run exceeded 65M tokens, because its schedule was set in seconds.

## `tiny`, emulated

65M tokens. The 128-replica rows have microbatches of one sequence and one local step, because a replica runs 3 or 4 hops a step.

| Replicas | Tokens a step | Rates | Other changes | Loss |
|---|---|---|---|---|
| 4 | 32,768 | 0.005 / 7e-4 | Weight decay 0.7 | 2.709 |
| 128 | 65,536 | 0.009 / 7e-4 | Steps 2.4 s, weight decay 0.7 | 2.759 |
| 128 | 43,008 | 0.006 / 7e-4 | Round trip 0.45 s, weight decay 1, 4-bit published updates | 2.786 |
| 128 | 43,008 | 0.006 / 2e-4 | The same, `gradient_weight` 0.2, activations at 6 bits and gradients at 5 | 2.793 |
| 128 | 43,008 | 0.007 / 7e-4 | The same, weight decay 0.7, `gradient_weight` 0.25, residual ratio 0.5, `decay_fraction` 0.9 | 2.750 |

The earlier best at 128 replicas was 3.309, with 262,144 tokens a step. **The target is missed by 0.06.** A window of one
sequence is the smallest possible, and already costs most of the goodput. I expected smaller steps to keep helping, but
43,008 tokens were no better than 65,536 with less delay a step. `tiny` misses even at 4 replicas, and a local update from
three or four sequences is mostly noise. `small` at 128 replicas was not run.

## The choice

The defaults keep the uplinks full. At 32 replicas the limited window uses tokens far better, but it takes 4.6 times as long
for the same tokens. In time the default still wins: it had 2.24 at 230 s, when its schedule ended, and the limited run took 866 s.
A swarm of volunteers usually lacks time rather than data, so the limit is a setting.

## Results of 0.2.0

Measured runs had 40 Mbps links, fixed-rate activations and no kept activations, on 8-core AMD EPYC virtual machines.
The goal is the loss of tuned synchronous AdamW at 50M tokens within 65M. The corpus is 42M tokens of English dictionaries and
manuals with a 1,024-token BPE vocabulary, and the models have 4 stages.
**With a limited window, emulated swarms tie with AdamW at 4 replicas (0.002 ahead) and at 32 (0.0005 behind).**
The goal is missed at 128 replicas, with the default settings, and in the measured runs.

| Model | Replicas | Settings | Kind | Tokens/s | Tokens a step | Tokens | Loss |
|---|---|---|---|---|---|---|---|
| `small` | | AdamW | Reference | | 8,192 | 50M | **1.949** |
| | 4 | Defaults | Measured | 41,500 | 59,000 | 46M | 2.056 |
| | 4 | 0.64 times the rates | Measured | 44,100 | 62,000 | 62M | 1.981 |
| | 4 | Defaults | Emulated | 61,400 | 74,000 | 65M | 1.977 |
| | 4 | Window of 10, tuned | Emulated | 30,700 | 37,000 | 65M | 1.947 |
| | 32 | Defaults | Measured | 258,900 | 414,000 | 60M | 2.239 |
| | 32 | Window of 3, lower rates | Measured | 56,100 | 92,000 | 68M | 2.017 |
| | 32 | Window of 1, tuned | Emulated | 30,000 | 45,000 | 65M | 1.950 |
| `tiny` | | AdamW | Reference | | 8,192 | 50M | **2.686** |
| | 128 | Window of 1, microbatches of 1, tuned | Emulated | 35,800 | 43,000 | 65M | 2.750 |

An emulated run's goodput is an input, taken from its window and round trip. Measured losses use half of the held-out
sequences, which reads about 0.03 higher.

## Reproducing the convergence results

These short runs need release 0.3.0, whose run keys they contain.

```sh
apt-get download dict-gcide dict-wn linux-doc-6.1 python3.11-doc
for package in *.deb; do dpkg -x $package packages; done
python -m benchmarks.convergence.corpora packages corpora
OMP_NUM_THREADS=1 python -m benchmarks.convergence.run benchmarks/convergence/results.jsonl corpora --name 'peer/*'
```

Each line of `results.jsonl` is both a result and the experiment that produces it; edit a copy to try other settings. The other
groups are `depth/*`, `text/*` and `adamw/*`. A `peer` experiment takes about 150 s on 6 cores of an AMD EPYC (Zen 5, bf16), and a
65M-token `small` one about three core-hours. `tuning_results.jsonl` has the runs behind the rule and the deep defaults, in the same
form. Most predate the current activation codec, and a line with a `prototype` key used a patch outside the package.

`measured_results.jsonl` has each real run's curve and the values of its [scenario](../docs/reference/testbed.md). Text runs set
`dataset` to `corpora/text`, and all have `download_mbps = 1000`.
