# The local and outer optimizers

**Problem.** A step comes about once a round trip, so a 100 s run has under 100 outer steps, each computed from
gradients that are one to two steps old. The local optimizer must also be stateless, so that audits can replay it.

**Method.** All figures are emulated with `benchmarks/convergence`, as held-out nats a token. "Peer" is `small`,
4 x 3 replicas, bytes, 100 s. Seeds differ by 0.005 to 0.035, so smaller differences are noise. `results.jsonl` has the
runs of the final code. `earlier_results.jsonl` has the sweeps that led to it; they used earlier code and cannot be
replayed exactly, and a `prototype` key marks a patch that was tried outside the package. Compare only within a table.
This entry predates entropy-coded activations, so its peer runs are named `peer-fixed-rate/*`.
[deep-pipelines.md](deep-pipelines.md) has the rates of more than 4 stages.

## From 1.34 to 1.17

| Sweep | Changes | Peer loss |
|---|---|---|
| 1 | Muon with Nesterov momentum 0.7, rates scaled from a width-64 study, 6-bit activations | 1.343 |
| 2 | Lower local rate and momentum, separate embedding and head rates | 1.322 |
| 4 | Local rate by stage, decaying as a square root; faster query and key; row scaling; 8 local steps | 1.256 |
| 15 | Quasi-hyperbolic momentum, embedding RMS 0.6, weight decay, later decay, 5 bits (20% more tokens) | 1.201 |
| 20 | No local steps for the embedding, 1-bit offsets, 4-bit contributions | 1.166 |

## Each change alone

Sweep 15, against 1.201 (second seed 1.207):

| Change | Loss |
|---|---|
| No local steps (rate 0, outer rate not retuned) | 1.609 |
| `gradient_weight` 0.19 instead of 0.5 | 1.244 |
| Query and key at the common rate | 1.240 |
| The same local rate in every stage | 1.233 |
| Weight decay 4 instead of 1.5 | 1.207 |
| Look-ahead 0.5 | 1.246 |
| Contributions at 1 bit / published at 1 bit / both (from 2 + 2) | 1.235 / 1.214 / 1.238 |
| All four tile formats at 8 bits | 1.169 |

Sweep 20, against 1.200 (second seed 1.228):

| Change | Loss |
|---|---|
| Contributions at 4 bits | 1.166 |
| Offsets at 4 bits instead of 1 | 1.203 |
| Contributions and offsets at 4 bits | 1.181 |
| Outer Nesterov, local rate 3e-4 (1e-3 gave 2.224 in sweep 15) | 1.765 |
| Plain averaging, local rate 5e-4 (2e-3 gave 2.789 in sweep 15) | 1.908 |

So the whole cost of tile compression is in the contributions, and `small` sends them at 4 bits. Their noise is
independent between replicas, so `20b` with 100 or more should not need that (not tested). Its 2 + 1 bits cost about
0.01 here. Nesterov and averaging had two rates each and are not well tuned, but stateless local steps are plain
normalized SGD, and without the outer orthogonalization nothing preconditions them.

Other options, each against the base of its own sweep:

| Option | Change in loss | Decision |
|---|---|---|
| Rows and columns scaled before orthogonalizing | -0.014, -0.013 | Kept: stateless and cheap, though near the noise |
| A running row normalization after it (NorMuon) | -0.019, -0.007 | The same gain, with more state |
| Local rate decaying as the square root of the schedule | -0.026 | Kept |
| Decay over the last 60% instead of 90% | -0.021 | Kept, at 50% |
| Embedding RMS 2 / 0.6 instead of 1 | +0.049 / -0.015 | 0.6; 0.35 then cost 0.057 |
| SOAP as the outer optimizer | -0.045, -0.014, +0.065 | The gain vanished as the base improved; it also needs eigenvectors to replay |
| Input-side whitening around the orthogonalization | +0.057 | Rejected |
| Six tuned Newton-Schulz steps / four / three | +0.010 / +0.004 / +0.053 | Five standard steps |
| Orthogonalized local updates | +0.106 at the better of two rates | Rejected |
| Orthogonalized offsets | +0.051 | Rejected |
| Normalizing each step's sum before the momentum | +0.068 | Rejected |
| Muon for the embedding and the head | +0.038 | Rejected |
| Zero head and near-zero output projections at the start | +0.197 | Rejected |
| Look-ahead 0.7 / 0.5 / 0.25 / 0.5 in four sweeps | -0.018 / +0.049 / -0.002 / +0.045 | Off |

Look-ahead publishes `(1 + lookahead)` times the update and leaves the excess in the error-feedback residual, so it
needs neither state nor worker support. I expected it to be the main remedy for delay. Local steps and a high
`gradient_weight` appear to do that job already.

## The slow divergence that short runs hid

On subword text, `tiny` with 4 replicas ended 625 steps at 3.34, against AdamW's 2.69. Its training loss fell for
250 steps and then rose. **My wrong guess** was growing attention logits: weight decay 1 had helped a 300-step run
by 0.08, so I raised the decay. That made the long run worse (3.53 at 1.5, 3.71 at 3). Then, at 600 steps and 18M tokens:

| Change | Loss |
|---|---|
| None | 3.693 |
| Exact activations | 3.714 |
| 8-bit tiles | 3.782 |
| No local steps at all, lower outer rate | 3.168 |
| Local rate 2e-4 instead of 7e-4 | 3.092 |
| No local steps for the embedding, which starts at RMS 2 with twice the rate | 2.962 |
| No local steps for the embedding, and 0.3 times the head's | **2.938** |

An update has unit RMS over the whole matrix, so in the embedding it concentrates on the rows of frequent tokens, and
more so in a larger vocabulary. The embedding also has the longest delay, and decay shrinks it. It now takes no local
steps, which costs nothing on the peer run (1.323 against 1.322). The head needs them (a quarter of the rate costs 0.05
on bytes), so its rate falls as `(256 / vocabulary_size) ** 0.75`. Two vocabulary sizes are thin support for that exponent.
After the fix the 625-step run gives 2.799 with decay 1.5, and 2.829 with 0.5.
With the final defaults, the training loss falls in every tenth of a 1,500-step `tiny` run on bytes (held-out 1.242) and
of a 600-step, 2-stage `small` run on text (3.099 after 3.7M tokens).

## Against AdamW on text

AdamW is synchronous, with 8,192 or 16,384 tokens a step and the best of two to four settings. The `small` swarm runs
took 25 minutes each and **predate the fix above**. 50M tokens are 1.2 epochs.

| Model | AdamW at 50M | Replicas | Tokens | Steps | Loss | Code |
|---|---|---|---|---|---|---|
| `small`, 4 stages | 1.949 | 4 | 50M | 1,000 | 2.028 (2.122, with the rise, at 1.8 times the rate) | before the fix |
| | | 32 | 50M | 381 | 2.152 | before |
| | | 32 | 64M | 162 | 2.208 | before |
| `small`, 2 stages | 2.121 | 32 | 50M | 381 | 2.258 | before |
| `tiny`, 4 stages | 2.686 | 4 | 50M | 625 | 2.799 | final |
| | | 32 | 50M | 381 | 3.137 | final |
| | | 128 | 34M | 129 | 3.513 | final |
| | | 128 | 65M | 248 | 3.309 | before |
| | | 128 | 130M | 496 | 3.112 | before |

None of these shows AdamW's loss within 1.3 times its tokens; [token-efficiency.md](token-efficiency.md) has the later runs. At 32 and 128 replicas the limit is the number of steps: `tiny` on bytes gains
nothing from five times the tokens in 59 steps (1.712 against 1.688).

## CPU time in 0.2.0

`OMP_NUM_THREADS=1 python -m benchmarks.convergence.optimizer_cost` times the optimizer. Measured on one Zen 5 core for a
whole `small` stage: a local update with its new weights takes 1.2 ms, and the outer step 45 ms, divided among the aggregators.
