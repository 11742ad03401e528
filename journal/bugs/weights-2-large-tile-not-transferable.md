# No process could download a step with a very large tile

**Found by** an independent test of weights and models.

**How it showed.** With a tile of 12.8M parameters, steps were saved, but a joiner never synced and `export` failed.

**Cause.** A snapshot's chunk is a whole tile in float32, which exceeded the frame limit of 32 MiB.

**Fix.** Every process that follows a stage raises its frame limit to the run's largest tile. Refusing such a `tile_rows` in `init` would not have helped an existing run,
whose tiles cannot change.

**Cost.** In a run with a tile above 28 MiB, the transport's memory limits grow in proportion.

**Test.** `test_tile_above_the_default_frame_limit_is_downloaded` in `tests/replication/test_damaged_files.py`.
