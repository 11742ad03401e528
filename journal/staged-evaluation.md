# Evaluating one stage at a time

## Problem

Judging a step took an export, a second environment and two scripts. For `20b` that means 79 GB in memory, which no machine of the lab has.

## Options

| Option | Result |
|---|---|
| Export, and run lm-eval's Hugging Face model with disk offload | Not built. It needs torch, and reloads the model for each batch |
| Evaluate inside the referees | Not built. A task downloads data and runs code, which should not happen beside the run's secret, and it would delay verdicts and saves |
| A model for lm-eval on `StageExecutor`, in a process of its own | Chosen. It uses the training kernels, so it follows every architecture, including experts |

Requests pass through the stages in groups of 1 GiB of activations, which is 45,000 tokens in `20b`. All of HellaSwag at once would need about 75 GB (computed).
Requests with equal inputs share a pass, so a question with four one-token answers costs one.

## Measurements

`20b` with random weights in int8, on two shared cores, in one run (`benchmarks/staged_evaluation.py`):

| Tokens | Time | Peak anonymous memory |
|---|---|---|
| 64 | 45.9 s | 1.12 GB |
| 1,024 | 89.9 s | 1.50 GB |

So loading 24 stages takes about 43 s from the page cache, and a token 46 ms. A full group spends 2% on loads (projected). A generated token pays all of that load, so 64 tokens of
samples take about an hour on two cores (projected). A cache of keys and values would not help, because the load dominates.

In fp32, every log-likelihood of four local tasks is within 0.01% of lm-eval's on the export, for a dense model and one with experts, and the generated texts are equal.

## Wrong guesses

- The first comparison declared byte 255 as the reference's end token. It decodes to U+FFFD, so lm-eval stopped at every invalid byte, and the texts differed. The test now uses a tokenizer with a real end token.
- The Hub's client and `datasets` read their settings at import, so their tests need a subprocess or a patched module.
