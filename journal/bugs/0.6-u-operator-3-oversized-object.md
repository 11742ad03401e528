# u-operator-3: an oversized file in the store ended its coordinator

**Found by** an independent test of the operator's tools.

**How it showed.** One of three copies of an object grew to 3 GiB. Its coordinator, with 2 GiB, exited with a `MemoryError`, and never repaired it. Commands on a stopped copy ended with a traceback.

**Cause.** A read took a file of any length into memory before it compared the checksum.

**Fix.** A file or a bucket's object above 32 MiB is damaged, and is not read. That is the size of a frame, since a stage record has no parts.

**Cost.** None.

**Test.** `tests/store/test_oversized_objects.py`, for a directory and a bucket.
