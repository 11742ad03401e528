# One restore

## The problem

The restore of 0.5.0 searched directories for the longest log, rolled it back to the backup's weights, skipped step numbers by the clock, and voided
pending credit unless the operator vouched for a log with `--log`. Each guess had its own faults: nine known issues, and about 45 files in `bugs/`. The causes
were that no copy was known to be the latest, and that nothing stopped the old lab.

With one store, both are facts: the store has every acknowledged entry, and a marker in it stops the old lab.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Fencing | Create-if-absent at the next index; a marker that each append checks | The marker, since a majority of directories has no conditional write. The restore writes it and then reads the log's end. An entry that the fenced lab stores later has a lower generation in its key, and loses |
| The generation | The previous one plus 1; the clock | The greater of both. With plus 1 alone, two restores of one backup get the same number, and workers that joined the first never follow the second. Safety needs only "greater than every reachable marker" |
| Two contents of a step after a loss | Skip numbers; a new run id | The id. Skipping needed a clock, and a conversion in the schedule, the escrow, the penalties and `admin update`. Only upgraded logs still have `StepsSkipped` |
| When a restore is complete | Most directories can be read; they can also be fenced | Both. A lab on a read-only disk could return and continue under the same id |
| A restore beside a running lab | Refuse; fence it; ask | Ask. A rehearsal with yesterday's backup would otherwise end the real run, and a refusal would prevent a move of the lab over the network |
| A second restore of one backup | Always a loss; follow the first | Follow. Each restore leaves its output's location in the stores that it fenced |
| Pinning | The objects that the backup needs; everything | Everything, for 64 steps, renewed. A killed backup then needs no clock and no cleanup. A backup that finds a release after its log's end fails, and the previous one stays |
| Deleting from an incremental backup | What the store no longer lists; what the log has released | What the log has released. The first would copy a loss into the backup |
| Issuing keys | Read a coordinator's copy of the log; append to the log | Append. The command makes itself a temporary admin key from the authority, since the admin key may be the lost one. The price is that the lab must run |

## What I missed at first

- **New keys frame honest workers.** The evidence of an open check has grants that the old lab signed. Under the new grant key, a replay convicts its subject
  (`test_former_grant_keys.py`). 0.5.0 hid this by voiding open checks. The log now has each lab's grant key, and checks accept former ones. Live traffic accepts only the current one.
- **After a loss, honest workers lack evidence.** They answered the backup's open checks in the lost history, and deleted it. Such checks stay open, but stop no work and hold only earlier credit.
- **Workers keep checkpoints above the restored step.** Files are named by their roots, so none is misread. But a worker served only its three highest directories, which could all be stale. It now serves all.
- **The fenced lab's last entry stays in its store.** It stores an entry, and only then sees the marker. Nobody acts on that entry, but `export` of the old directory read it as a second content of
  that step. The restore now also puts its own entry at that index in the old store.
- **The marker of a new bucket must be written last.** Otherwise an interrupted lossy restore looks like the latest store, and its repetition keeps the run id.
- **A missing authority key must be confirmed before the fence,** because the entry that revokes all invites cannot be taken back in a shared bucket.

## Limits

These were the limits of 0.6.0. [A later design](restore-needs-proof.md) narrows or removes them.

An old image of a whole store looks like the latest one, unless a cache beside it has more entries. The operator must then give `--outdated`.

Signed statements do not name the run id. After a loss, a cheater could offer an honest node's receipt from the lost history, if the new one leases the same batch along the same path
at the same step. The check would be held, since the evidence is gone. No test tries this.

## Measurements

All measured, once each, on three cores of a busy machine.

The store of a real run (three coordinators, six workers, 101 entries, up to 109 open checks) was restored after each of its entries, from a directory and from SeaweedFS. Every balance and open check was equal.

| A stopped lab, directory to directory, s | First backup | Repeated backup | Restore |
|---|---|---|---|
| Two steps of `tiny` | 0.8 | 0.6 | 0.8 |
| With 1 GB of objects | 2.6 | 0.8 | 2.9 |
| With 10,000 log entries | 15.6 | 3.2 | 35.7 |

The time follows the number of objects, not their size. A million entries would take about an hour to restore (projected), and the log is copied after the fence. A restore within one bucket copies nothing, but still reads the log.

A frozen coordinator can hold the lock of its directory's index. If that leaves no majority to fence, the restore refuses until the process is killed.
