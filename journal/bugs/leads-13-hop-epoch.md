# `ledger export --hops` had a wrong epoch

**Found by** an independent test that followed earlier leads.

**How it showed.** In a mix, rows had `epoch=17` while no dataset had completed an epoch.

**Cause.** The export divided the run's batch id by the first dataset's initial number of batches.

**Fix.** It maps each batch as training does, and adds `dataset_index` and `batch_id`. The log lacks the datasets' sizes, so a run with a mix or a
changed shape reads their manifests. Without them the two columns are empty.

**Cost.** `epoch` and `batch_index` of such runs differ from earlier exports, and no longer identify a batch; `batch_id` does. The speed is not
measured.

**Test.** `tests/ledger/test_hop_batches.py`.
