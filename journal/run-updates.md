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
