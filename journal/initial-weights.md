# Starting from a pretrained model

**Problem.** Every replica computed step 0 from the run's seed. A pretrained model exists only at the lab.

| How replicas obtain step 0 | Against it |
|---|---|
| Each downloads the model from the Hub | A private directory is not there, a repository can change, and workers would need the lab's libraries |
| Each downloads it from the referee | 4,000 workers times 3.3 GB from one uplink, before the first save |
| **As a rollback: eight replicas a stage download it from the referee, and the others from those** | Chosen; it needed no new message |

`init` converts the model into the referee's directory and records each stage's root in the run's configuration, so the
leader refuses any other step 0.

- **Tied embeddings** become two copies. They lie in the first and the last stage, and keeping them equal would need an
  exchange between those stages in every step. The export is therefore untied, and larger by one vocabulary matrix.
- **Gains** are stored minus 1, so that weight decay pulls them to 1 and zero is a valid initial value.
- **Blocks** go one by one to the stage with the fewest parameters. SmolLM2's 30 blocks become 4, 12, 11 and 3.
- **Refused:** scaled rotary embeddings (Llama 3.1 and later), biases, sliding windows, and heads that do not add up to
  the width.

Loss of HuggingFaceTB/SmolLM2-135M-Instruct on 16 sequences of 512 tokens (Python source and this manual), measured:

| `transformers`, fp32 | fp32 | bf16 | int8 |
|---|---|---|---|
| 2.9589155 | 2.9589154 | 2.95919 | 2.96763 |

Such a run therefore defaults to bf16. Its rate is 0.001 of the RMS of a block matrix (1.9e-4 here), without weight decay.

## The step interval

The first swarm on SmolLM2 (2 stages of 4 replicas, 40 Mbps, `scenarios/examples/smollm2.toml` otherwise) kept the 1 s
interval of the `small` preset, whose stages have 1% of these parameters. A round then took 17 s, and the next began 9 s
later. Contributions and state backups filled the uplinks, and audit timeouts, which follow the interval, were as short as
4.5 s, so the referee deferred its tasks. One run each, measured:

| `step_interval_s` | Replicas | Rate | Goodput, tokens/s | Cheater, active from 120 s | Held-out loss, from 2.626 |
|---|---|---|---|---|---|
| 1 | 8 | 1.9e-4 | 132 after 245 s | Not flagged by 245 s | 2.575 at step 3 |
| 1 | 8 | 6e-4 | 227 after 210 s | Not flagged by 210 s | |
| **41** | 9 | **1.9e-4** | 610 after 600 s | Flagged at 193 s | 2.538 at step 3, 2.352 at step 12 |
| 41 | 9 | 6e-4 | 705 after 600 s | Flagged at 145 s | 2.513 at step 2, 2.344 at step 9 |

On 256 sequences, the last two runs went from 2.537 to 2.254 and to 2.187. The default is now a second for each 2M parameters of a stage. No other interval was tried. The higher rate learns this
corpus sooner, but nothing measured what the model forgets, so the default rate stays.

The testbed used to evaluate the last step on 256 sequences, and the referee step 0 on 47. The unchanged model scores
2.537 on the former and 2.626 on the latter, so a run without any progress would have reported a gain of 0.09. Both now
use the same sequences.

## SmolLM2 on Python's documentation

This continues SmolLM2-135M-Instruct on the sources of Python's documentation, 2.6M tokens from Debian 12's
`python3.11-doc`. The dataset must have the model's tokenizer.

```sh
MODEL=HuggingFaceTB/SmolLM2-135M-Instruct
swarmpipe data prepare /usr/share/doc/python3.11/html/_sources --format files --tokenizer $MODEL \
    --heldout-fraction 0.04 --output-directory runs/python-docs
swarmpipe local --scenario scenarios/examples/smollm2.toml --output-directory runs/smollm2
swarmpipe export runs/smollm2 --output-directory runs/smollm2/model
```

The scenario has 9 workers in 2 stages, 40 Mbps uplinks, 50-200 ms round trips, 150% churn an hour, and one worker that
sends noise from 120 s on. It takes 12 minutes, 8 cores and about 20 GB of disk. **Measured** in one run on an AMD EPYC
virtual machine, at commit 590caeb with today's `step_interval_s`, before the current optimizer and codec defaults:

| | Held-out loss on 47 sequences |
|---|---|
| `transformers`, from `python -m benchmarks.transformers_loss $MODEL runs/python-docs --sequence-count 47` | 2.626228 |
| Step 0 | 2.626228 |
| Step 3, after 140 s | 2.538 |
| Step 7, after 326 s | 2.423 |
| Step 12, after 542 s and 329,000 tokens | 2.352 |

One worker crashed, one left and two joined. The cheater was flagged 72 s after its first false activation and earned
nothing. No honest worker was flagged, and all five promises held. 12% of honest hops were unpaid. Goodput was
610 tokens/s, about half of `plan`'s, with the workers waiting for cores.

With `initial_weights`, the defaults are:

| Key | Default | For SmolLM2 |
|---|---|---|
| `learning_rate` | 0.001 of the RMS of a block's weights | 0.00019 |
| `local_learning_rate` | 0.03 of that | 5.7e-6 |
| `weight_decay`, `arithmetic`, `activation_bits` | 0, `bf16`, 8 | |
| `step_interval_s` | A second for each 2M parameters of a stage, and at least the preset's | 41 |

## Keeping the source's metadata

An export of 0.3.0 lost the chat template, the start token and the generation settings, because only the weights and the shape were imported.

| Where to keep them | Objection |
|---|---|
| Read the source again at the export | Months later it may be deleted or changed |
| The dataset | It is prepared before the run, and may serve several models |
| A file in each lab directory | `backup`, `restore` and `add-referee` would each have to copy it |
| **The configuration in the log** | Every worker receives it once. The list of added tokens, which is most of its size, is omitted because `tokenizer.json` has it |

A head that `config.json` declared tied was dropped although it was stored. The general rule is now that every tensor of the checkpoint is
imported, or the import is refused with its name.
