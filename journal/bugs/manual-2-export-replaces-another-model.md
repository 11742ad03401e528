# manual-2: `export` replaced the export of another run

**Found by.** An independent test that followed the manual.

**How it showed.** The manual's `export lab --output-directory model`, run for a second run with the same `stage_count`,
exited 0 and replaced both shards of the first run's final model.

**Cause.** `_check_output_directory` refused only the names that the export would not overwrite, and shard names depend
only on `stage_count`.

**Fix.** An export replaces no file. It refuses a directory with any file of a model or a dataset. Other files, such as
a README or a `.git` directory, may stay.

**Rejected or failed.** Recording the run and the step in the export, and replacing only that run's files: an earlier
step may no longer be retained, so its export can be the only copy too. Requiring an empty directory would have refused
a clone of a model repository for no gain.

**Cost.** A program that exported again and again into one directory must now use a new one each time. The changelog has
that step.

**Test.** `tests/model/test_export.py`: `test_earlier_export_of_the_same_shape_is_refused_and_kept`. Two tests that
exported twice into one directory now use two.
