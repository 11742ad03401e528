# A second appeal made `status` end the coordinators (u-record-1)

**Found by** an independent check of clients' records under faults, whose cheaters appealed after each flag.

**How it showed.** A node appealed, got an answer and appealed again. After two snapshots of the state, the dashboard answered 500,
and each coordinator that received a `status` request exited with `AttributeError: 'dict' object has no attribute 'message'`. No data was lost. The field `earlier_appeals` is newer than 0.6.0.

**Cause.** A `Table` took the type of its encoded rows from the class of the value that was last assigned. For `list[Appeal]` that is `list`, so a row decoded as a list of dicts
once a snapshot had released its decoded value. The tests of earlier appeals took no snapshot, and a state that is loaded from one has the declared types.

**Fix.** A snapshot passes each table its declared value type when it encodes the rows. Nothing is inferred from values.

**Same mistake.** The other tables of lists hold only strings or bytes. Replays of two logs with faults gave no other difference between no snapshots, frequent ones, and restarts from them.

**Cost.** None. The stored rows were always right.

**Test.** `test_rows_that_a_snapshot_has_encoded_keep_their_declared_type` in `tests/runlog/test_snapshot.py`.
