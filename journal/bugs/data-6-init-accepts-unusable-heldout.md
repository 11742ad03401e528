# data-6: `init` accepted a dataset whose held-out data was unusable

**Found by.** An independent test of datasets and exports.

**How it showed.** With a public copy of the dataset, or a `report` split shorter than a sequence, the run started and
the referee exited at step 0. Preparing the dataset again changes its digest, which the run then refuses.

**Cause.** `check_dataset` and `check_compatibility` read no held-out split.

**Fix.** `init` reads one sequence of both splits, and `init` and `admin update` one `report` sequence of each further
dataset.

**Rejected or failed.** Refusing an update whenever that check fails. An independent test found that it blocked every
change to a run of 0.4.0 with a short `report` split, and weight 0 for a failing first dataset, which the alert of
[data-2](data-2-unreadable-dataset-stops-the-mix.md) advises. A failed check now refuses only a new dataset, one that returns from
weight 0, or another batch shape, and is otherwise printed. Skipping the check would miss a dataset that was replaced at
its location. `admin update` also no longer opens `initial_weights`, which newer checks may refuse.
`tests/cli/test_update_of_unchanged_inputs.py` tests these.

**Cost.** `init` needs the complete dataset, as coordinators and referees do.

**Test.** `tests/cli/test_init.py`: `test_dataset_without_usable_heldout_data_is_refused`.
