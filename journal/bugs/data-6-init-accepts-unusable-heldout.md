# data-6: `init` accepted a dataset whose held-out data was unusable

**Found by.** An independent test of datasets and exports.

**How it showed.** With a public copy of the dataset, or a `report` split shorter than a sequence, the run started and
the referee exited at step 0. Preparing the dataset again changes its digest, which the run then refuses.

**Cause.** `check_dataset` and `check_compatibility` read no held-out split.

**Fix.** `init` reads one sequence of both splits, and `init` and `admin update` one `report` sequence of each further
dataset.

**Cost.** `init` needs the complete dataset, as coordinators and referees do.

**Test.** `tests/cli/test_init.py`: `test_dataset_without_usable_heldout_data_is_refused`.
