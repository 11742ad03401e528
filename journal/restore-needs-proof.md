# A restore needs proof

## The problem

[The restore of 0.6.0](one-restore.md) was lossless unless it found evidence of a loss. Independent tests found sixteen faults in it, and most had that one cause: a copy, a replaced store,
an old bucket and another run's directory all passed for the lab's store. The results were double pay, and two labs under one run id.

## The rule

A restore is lossless, and reports a fence, only if one store passes both tests. Otherwise the run gets a new id, and payouts need the latest file.

1. **A lab uses this store.** Most of its coordinators serve it from the files on which they have run, or its description names the bucket's URL, or most directories are the files on which they have run. It has every entry of the backup, of the caches and of `missing/`.
2. **That lab is the latest.** No marker, `Successor`, authority or answering coordinator has a higher generation, except those of restores that are proven to have published no lab.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whether a stopped directory is the store | Always; never; if its log has an entry after the restore's; if its files are those that a coordinator has used | The files. A copy has the same content by definition, so content recognizes only a leftover that never ran. "Never" is the only complete rule, but gives a new run id to every stopped lab on one machine |
| A directory of 0.6.0, which has no such record | Trust it; doubt it | Doubt it, until the lab has saved a step on it. A start alone also succeeds on an old copy |
| A marker without a lab | An interrupted restore; a later lab | A later lab, unless the current store has that restore's start and no `Successor`, or its abandonment |
| The order of the `Successor` and the rename | Either | The `Successor` first. The other order can leave a lab of which no store knows. The staging directory proves that a killed restore published nothing |
| Two restores at once | A lock; a conditional write; write, then list | Write, then list. A majority of directories has no conditional write, and a lock would outlive a killed command |
| Where a lossy restore leaves its record | Nowhere, as before; in the backup | In the backup, which is the only store that it has. A later restore does not follow that record, since it may be a rehearsal's, whose log would then replace the real one |
| What `--yes` confirms | Everything; a token from the refusal; what a record in the staging directory lists | The record. A token would break every script. Without memory, a lab that was cut off between the two commands looks like one that was always lost |

## Wrong guesses

- **Damage needs a confirmation like the others.** Only the copy finds it, and the command without `--yes` stops before the copy, so the two commands refused each other for ever. A refusal of damage now counts as showing it.
- **Everything that the new lab lacks is damage.** An upgraded backup never had its earlier steps. What no copy lists is reported, but needs no confirmation.
- **The run file's values were at hand.** The restore loaded the file with the log's values in place of the changeable ones, so the first comparison found no difference.

## Cost

Measured on a busy machine, old and new alternately, three times each: a stopped lab, from directory to directory, in memory.

| Restore, s | 0.6.0 | Now |
|---|---|---|
| Two steps of `tiny` | 0.14 to 0.16 | 0.31 to 0.46 |
| With 2,000 more entries | 3.3 to 3.9 | 4.7 to 6.0 |

The first difference is mostly imports. The second is in the two calls of `verify_store`, which took 1.6 s each, against 0.4 s for the former test of the latest step. The copy is unchanged.
