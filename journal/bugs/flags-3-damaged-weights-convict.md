# A flipped bit on a referee's disk flagged honest workers

**Found by** an independent test of flags.

**How it showed.** One bit flipped in the referee's mapped snapshot. Every worker of the stage was flagged, and `admin evidence` confirmed the flags.

**Cause.** A large checkpoint file was mapped and hashed only once, and the evidence carried its own hash of whatever weights were read.

**Fix.** Checkpoint files are no longer mapped. Every read of a chunk is compared with its digest (`storage/checked_blobs.py`), on workers too, so a damaged file defers a
task instead of changing its result. Before a conviction, the referee reads the evidence back, and compares its chunks with the subject's commitments and its weights with
the log. `admin evidence` makes the same comparison, so it exposes such a flag of 0.4.0. The file format is unchanged.

**Cost.** One copy and one hash for each read of a file over 8 MiB, and one more read of each evidence file. Reading a stage of 38M parameters with four updates takes 0.12 s of CPU instead of 0.04 s (measured), which projects to 1.6 s more for each load of a `20b` stage.

**Test.** `test_open_snapshot_that_is_damaged_yields_no_weights` in `tests/replication/test_damaged_files.py`, and
`test_replay_on_other_weights_than_the_logs_convicts_nobody` in `tests/testbed/test_evidence_copies.py`.
