# The held-out loss of a large model

## Problem

`20b` evaluated 4 sequences of the first dataset, in fp32 on one thread. With the norms and the idle time, that projected to one point in 8 hours,
and the pause on divergence needs three. The goal was an hourly loss for each dataset, with a standard error below 0.01 nats for a change between steps.

## How many sequences

No 20B model could be trained, so `benchmarks/heldout_error.py` continued SmolLM2-135M with Muon, on dictionaries, documentation and Python code. It evaluated
48 held-out sequences of 2,048 tokens, in one run a row. Each step had one sequence, against about 1,700 in `20b`, so these steps are much noisier than real ones.
The losses of single sequences deviate by 0.36 nats, so new sequences for each evaluation would need 2,500 of them.

| Update RMS | Steps | Mean change | Deviation of a sequence's change | Standard error with 4 sequences | With 32 |
|---|---|---|---|---|---|
| 3.3e-5, the rate of `20b` in 0.3.0 | 0 to 1 | -0.002 | 0.002 | 0.001 | 0.0003 |
| 3.3e-5 | 16 to 17 | -0.003 | 0.002 | 0.001 | 0.0004 |
| 3.3e-5 | 1 to 17, about an hour of `20b` | -0.055 | 0.038 | 0.019 | 0.007 |
| 3e-4 | 0 to 1 | -0.010 | 0.018 | 0.009 | 0.003 |
| 3e-4 | 16 to 17 | +0.010 | 0.030 | 0.015 | 0.005 |
| 3e-4 | 1 to 17 | +0.113 | 0.102 | 0.051 | 0.018 |

The last row misses the goal, but there the loss rose by six standard errors, which is what an operator must see. The error depends on the data and the model, so the referee
also computes it from each pair of evaluations, and `status` shows it.

## How long it takes

`benchmarks/heldout_rate.py` timed one middle stage of `20b` on 8 Zen 5 cores, three times a row. The minutes are projected to the whole model.

| Version | Loss of one dataset | Norms |
|---|---|---|
| int8 on all threads, 16 sequences | 6.8 to 7.6 | 12.6 to 13.5 |
| 32 sequences, and norms summed tile by tile on all threads | 13.6 to 13.8 | 4.3 to 4.7 |

I had expected the norms to be negligible. They copied each stage twice on one thread, and their first figure even omits the extra forward pass that the second includes.
Fixing that paid for twice the sequences.

| Other option | Verdict |
|---|---|
| Let workers evaluate | They would see the held-out data, and could train on it |
| The training loss alone | Workers report it, and it is measured with local weights and quantized links |
| int8 for every model | Small models are compared with `transformers` and with earlier releases in fp32, where it costs little |
| Pipeline the sequences through several referees | Not needed up to three datasets, and not built |

The difference between the int8 and the fp32 loss of a trained `20b` is not measured. It is the arithmetic that the model is trained in.

## The rules of 0.6.0

The referees evaluate the latest saved step on a fixed sample of each dataset's private `report` split, which no worker ever receives. The run key
`heldout_token_count` sets the size of each sample. Its default is 256 sequences for small models, and falls to 32 for large ones, which is 65,536 tokens in `20b`.

Every evaluation uses the same sequences, so a change of the loss is far more precise than the loss itself. `status` shows the standard
error of the latest change. If that is too large, raise `heldout_token_count` with `admin update`: four times the tokens halve the error. The curve then shifts once, because the sample differs. The referee measures that shift on one step, so it neither causes nor hides a divergence.

A referee uses all of its cores (`referee --threads` changes that), and waits between evaluations for three times their duration, but starts one at least every 45 minutes.
Large models that train in int8 are evaluated in int8, and all others in fp32. Stages are evaluated one after another, so more referees do not shorten an evaluation.
Eight cores give `20b` an hourly loss for up to three datasets.
