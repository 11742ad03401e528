# Changing a running run: settings, data, releases and keys

## Settings that passes depend on

| Option | Verdict |
|---|---|
| Each microbatch carries its shape and arithmetic | Loses no work, but every validity rule, buffer and update must handle mixtures |
| Change at one saved step, and make older work stale | Chosen. It costs the work in flight and one reload from disk, a few times in a run |

A worker must never compute on the new step with the old settings, or an exact audit would flag it. So it ignores a view
with a new `settings_step`, registers again and builds a new replica. A verifier takes the settings from the subject's first
signed statement. I first meant to fetch the header in advance to select them. A failed fetch would then have selected the
wrong settings and flagged an honest node, so the verifier restarts the task when it meets that statement. Workers leave older work to the referee.

## Data

Batch ids stay one global sequence, so leases, the at-most-once rule and the ledger did not change. The log holds phases: a
first id, a shape and weights. Random choice of a dataset for each id cannot give the position within that dataset without
counting from the start. A fixed cycle of 10,000 evenly spread slots can, and gives every step the exact mix.

Another sequence length shuffles a window differently. Converting the position by token count would repeat some tokens and
miss others, so the rest of the window is skipped: up to 1B tokens a dataset. Unsaved batches of the old shape are skipped and
counted. Reissuing their ids with other samples would have satisfied the checker and hidden the loss.

Only keys that the file writes are compared. Defaults change between releases, and comparing resolved configurations made a
restore refuse the unchanged file of an older run.

## Releases

0.2.0 requires equal wire versions, and its message already says to upgrade. The hello keeps its layout, and from version 3
on the oldest accepted version follows it. Messages already tolerated added fields and unknown names; the run configuration did
not, so one new key would have disconnected every older worker. It now ignores unknown keys, and `min_wire_version` guards those that matter.
No later release exists yet: tests imitate one, and a real 0.2.0 worker was refused with its upgrade message.

## Keys

Pinning public keys in the log cuts a node off between the entry and its restart, and locks out an operator who lost the
admin key. Certificates carry a generation instead: a new one works at once, and a log entry retires the older ones.
The CA and the run secret are not rotated in place. Workers pin the CA, and grants and audit samples derive from the secret. A restore replaces both.

## TensorBoard

`tensorboardX` imports torch when it is installed: 2.0 s, **measured**. `tensorboard.summary.Writer` does not need it. Workers
rescale gradients at every stage, and could lie, so the referee computes the norms on one held-out microbatch.

## The rules of 0.6.0

Edit `run.toml`, and run `swarmpipe admin update RUN run.toml`. It applies every change, or refuses all. A key that the file omits
keeps its value, and only these keys can change:

| Keys | Apply |
|---|---|
| `[[datasets]]`, each with `location` and a relative `weight` | To the next new batch |
| `total_tokens`, `total_steps`, `total_seconds`, `decay_fraction`, `decay_start_step`, `learning_rate` | After the step in progress |
| `pause_on_divergence`, `heldout_token_count`, `audit_rate`, `probation_audit_rate`, `queue_factor`, `critical_batch_tokens` | At once |
| `alert_webhook`, and the keys of the public page, which an omission removes | At once |
| `step_interval_s`, `sequence_length`, `microbatch_size`, `arithmetic`, `gradient_dither`, `min_wire_version`, `sequence_chunk_count`, `weight_gradient_slice_count`, `max_open_pass_count`, `kept_activation_mib` | When the next step is saved; work in flight is discarded |

- Further datasets need the run's tokenizer and `--heldout-fraction`, and the same absolute path or URL on every coordinator, supervisor host and referee. Weight 0 stops one.
  `[lab] dataset` has weight 1 unless a table names it, and supplies the probes and the loss that decides on a divergence.
- A new `sequence_length` skips the rest of each dataset's shuffle window, so a dataset of up to
  1B tokens starts its next epoch. The event `settings_changed` counts the batches that were in flight. The held-out loss keeps the first shape.
- `total_steps` and `decay_start_step` count saved steps, so they exclude the numbers that a restore before 0.6.0 skipped.
- `audit_rate` cannot change to or from 0. A higher rate needs less escrow, so the next step releases the surplus, although it was sampled at the lower rate.
  `holding_steps` stays a number of steps, so a new `step_interval_s` changes its duration.
- A change needs `--yes` if it ends the run, changes the rate by more than a factor of 2, or adds over 1 GB to each worker's memory.

`swarmpipe admin learning-rate RUN RATE` changes only the rate, and `admin update` keeps that rate until the file's value changes.
It needs `--yes` above 2 times or below a tenth of the current rate.
