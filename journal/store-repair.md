# Repairing the store, and releasing around damage

## Problem

In 0.6.0, one lost update stopped saving for good, and one damaged or foreign object stopped all deletion. The lab had intact copies in each case.
Both the referee and the leader inferred what the store holds, and failed as a whole when it differed. Figures are projected for `20b`.

## Who repairs

| Option | Verdict |
|---|---|
| Store an extra snapshot whenever the chain is broken | It heals the latest step, but costs 3.3 GB for a lost 52 MB, and the steps between stay lost. Kept as the last resort |
| The referee puts each missing file back, from its cache or the holders | Chosen. A file's name is its root in the log, so no source needs trust |
| The leader deletes a damaged file, so that the referee sees it as missing | A deposed leader's late deletion could take the repaired file. Instead, the coordinators report damaged keys |
| The referee reads back all that it has stored | It doubles the store's traffic, 140 GB in each snapshot interval, and misses later damage. A rate that costs little covers under a tenth of the chain |

The check before each save is one listing from the last snapshot but one. A file whose keys are unchanged since the previous check needs no further request.
Workers are asked only if the latest step cannot be rebuilt, or for a damaged file, so an upgraded store that lacks older files does not delay each save.

## What a release reads

A deletion relies on two kinds of file: a new snapshot, which replaces the files before it, and the snapshot and the updates that replace a spare snapshot. The leader reads exactly those, 185 GB in each interval.
Reading only part 0, as 0.6.0 did, let one damaged update and the deletion of the next snapshot lose up to 191 steps.

Leaving a damaged file out of the segments, as first suggested, would have released the steps that need it, and a backup then deletes its intact copies.
The segments therefore state what must be kept, not what is readable: a needed step keeps its previous segment. `admin steps` and a rollback test the store itself.

If the latest step cannot be rebuilt, nothing is released, since the older steps are then the only ones. Saving waits too, so the store does not grow, and the `store` alert names the stage.

## Room for the entry

| Option | Verdict |
|---|---|
| Delete without an entry when the store is full | A deposed leader could delete the target of a rollback |
| A ballast object that the leader deletes | The referee's retries take the space before the operator has lowered `retained_steps` |
| A directory refuses all but the log's objects in its last 256 MiB | Chosen. A bucket's quota usually leaves room for an entry, since it refuses parts of 8 MiB first |

## A wrong guess

Loading a step from the cache and the store together first used every cached file. That rebuilt released steps from any old snapshot in the cache, at a cost without a bound. Only the step's own interval now counts.
