# data-3: one HTTP error ended the referee

**Found by.** An independent test of datasets and exports.

**How it showed.** The dataset's server answered one request for a held-out shard with 503, and the referee exited with
status 1.

**Cause.** `_compute_locally` raised every `UserError` of the first dataset.

**Fix.** Every dataset's error is a failed evaluation, which the referee repeats.

**Cost.** None.

**Test.** `tests/referee/test_dataset_errors.py`.
