# data-2: one unreadable dataset of a mix stopped the whole run

**Found by.** An independent test of datasets and exports.

**How it showed.** With a missing shard in one of two datasets, goodput fell to 0, and reached only a tenth to a fifth
of its former level after that dataset got weight 0. No alert named it.

**Cause.** One bad batch failed a whole lease request. Its id was then reissued ahead of all new ones, again and again.

**Fix.** A request returns the batches that could be read. A dataset whose reads all fail is blocked for 0.01 to 5 s,
doubling, and its ids wait in the pool. The supervisor's status reports its errors, which raise the alert `dataset`, and
the leader does not reissue the ids of a dataset that fails or has weight 0. They stay in the log, and are issued when
it returns. `BatchesLeased.deferred_count` tells `check` how many wait, so that a lost id is still a violation.

**Rejected or failed.** Not leasing the failed dataset's new ids: the log would skip them for the whole epoch. Dropping
the waiting ids at weight 0: they would be lost if the weight returned.

**Cost.** One field with a default in a stored entry. During an outage the mix has only the other datasets, and the list
of waiting ids grows with the failed dataset's share of every step.

**Test.** `tests/coordinator/test_unreadable_datasets.py`, and `test_unreadable_dataset_is_named` in
`tests/dashboard/test_figures_after_events.py`. They test new components, so the evidence against 0.4.0 is the original
script.
