# What a backup verifies

## The problem

In 0.6.0 a key in a listing counted as an intact object, and only the latest step's names were tested. Independent tests made a backup exit 0 and be impossible to restore in five
ways: a damaged record, an absent one, a 503, a lost part, and a flipped bit in the destination. Each time, the previous manifest was deleted.

## The rule

`verify_store` in `operations/store_check.py` decides for backups and restores. It derives the keys from the log, reads them, and replaces a lost object from any other copy.

| Lost in every copy | Result |
|---|---|
| A log entry, a stage record, or a part of the latest step that no earlier snapshot replaces | The command fails, and the previous manifest stays |
| Any other retained step, file or object | The command names it, and goes on |
| Unknown, because a store does not answer | The request is repeated for 30 s, and then the command fails |

Failing for an older step was rejected. Step 0 is retained for good, so its loss would end all backups, and the previous backup lacks it too. A backup keeps a released snapshot
for as long as a retained step can only be rebuilt from it.

## How much to read

| Option | Reads in a repeated backup of `20b` after five months (projected) | Does exit 0 prove that it restores? |
|---|---|---|
| Listings only, as in 0.6.0 | Nothing | No |
| Everything | 4.3 TB | Yes |
| A rotating sixteenth of everything | 0.27 TB | No: a damaged entry passes up to 15 backups |
| **The log and the latest step, and a rotating sixteenth of the rest** | 1.9 million small objects, and 0.27 TB | Yes. Damage to an older step passes up to 15 backups |

A restore needs every entry and record, so no sample of the log is enough. What the same command has just written is not read again. The sixteenth is chosen by a hash of the key and
the number of finished backups, which is in the manifest's key, so it needs no other state. Up to 1,024 objects are all read.

## Cost

Measured on 3 cores of a busy machine, from a stopped coordinator to a directory, in three alternating runs. `benchmarks/stored_run.py` wrote the runs.

| Store | Backup | 0.6.0, s | Now, s |
|---|---|---|---|
| 73 objects | The first | 0.7 to 1.0 | 1.0 to 1.6 |
| | Repeated | 0.5 to 0.8 | 0.8 |
| 11,373 objects: 400 steps of 12 stages | The first | 25.0 to 27.0 | 25.1 to 30.9 |
| | Repeated | 1.3 to 1.5 | 6.7 to 7.5 |

The repetition read 6,416 objects of the log, so it costs at most 0.9 ms for each. That projects to half an hour after five months, in a directory. A bucket was not timed;
16 requests at a time of 30 ms each would take an hour. The cost grows with the log, as that of the restore does.

## The test

`tests/cli/test_backup_faults.py` flips, truncates, deletes or withholds one object of a source or a destination, in directories and buckets, with snapshots of three parts.
After exit 0 the backup must restore and export every step that no warning names. After a failure the previous one must.
