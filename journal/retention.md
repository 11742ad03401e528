# What the store keeps

## Problem

Each referee of 0.5.0 pruned its own disk, from a log that could be behind. `plan` gave 10.9 TB for `20b`: every snapshot of 72 hours, because absent
nodes' checks pinned their steps, and 3.3 GB of weights in each flag's evidence. The goal was 4.5 TB, with deletions that no race can make wrong.

## The entry

| Option | Verdict |
|---|---|
| `ObjectsReleased` lists each deleted file | A step of `20b` has 24 files, and the state could not tell which steps remain |
| It states what remains, as segments (a snapshot and its updates) for each stage | Chosen. A rollback is checked against the state, so the log orders it against the release. Other files are few, and are named |

The leader lists the store first, decides from the state that the entry follows, and deletes only listed keys. A crash leaves files that the next release finds again.
A released snapshot is never used as a base again, because a deposed leader may still be deleting it.
A referee stores its verdict before the evidence, and the listing reads them in the other order, so evidence that is on its way is never released.

## The size

All figures are projected for `20b`: a snapshot has 80 GB, an update 1.26 GB, a snapshot interval 48 steps, and 15 flags an hour can be appealed for 1,620 steps.

| Change | Gain alone |
|---|---|
| Evidence names its weights by hash | 3.6 TB at steps of 160 s |
| Among consecutive retained steps, only every fourth snapshot stays, and the latest two | 1.7 TB. An old step needs up to 191 updates instead of 47 |
| A held check keeps no step | Nothing while flags pin the same period, but the size no longer depends on absent nodes |
| Older flags count their whole segment against the 64 GB | 0.2 TB |

Every eighth snapshot would save 0.3 TB of snapshots and add 0.24 TB of updates before the oldest needed step, and it would double the time of a rollback.
Keeping only the steps that flags name seemed cheaper than all 1,620. But each stage has a flag every 36 steps, so nearly every snapshot would stay: 3.7 TB instead of 3.4 TB.
All steps of the holding period therefore stay, and any of them can be the target of a rollback.

`plan` prints 4.4 TB, with the log. It assumes that the best step is recent and that appeals are answered.

## The rules of 0.6.0

Rollbacks and `export --step` need a retained step; `admin steps` lists them. The store keeps:

- the latest `retained_steps` steps: by default `holding_steps`, or 64 if that is below 64 or above 2,048;
- step 0, and the latest two multiples of 8, 64 and 512 times `snapshot_steps`;
- the step with the best held-out loss since the latest rollback or accepted divergence, and the best recent step, which none of the latest 256 evaluations beats;
- a rollback's target, and the steps of open checks that are not held;
- a flag's evidence and the weights that it names, while it can be appealed or has an open appeal, and up to 64 GB for older flags.

The leader logs and deletes the rest once in `snapshot_steps`, but not during a backup. `plan` gives the size, without open appeals (up to 14 GB each for `20b`) and a best step before the latest ones (320 GB).
A full store cannot log a deletion, so saving waits until you enlarge it.
