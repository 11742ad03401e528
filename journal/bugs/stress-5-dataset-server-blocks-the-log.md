# stress-5: a dataset server that stopped answering blocked the coordinator's log

**Found by.** An independent stress test.

**How it showed.** `invite create` took 25 to 50 s, and the only coordinator reported a lost quorum instead of the
dataset.

**Cause.** Each lease request took a thread of the default executor for 30 s, and the log needs that executor for every
entry.

**Fix.** Each dataset has one thread of its own. A request waits 2 s for it. After that the dataset is blocked until the
read ends, and the alert of [data-2](data-2-unreadable-dataset-stops-the-mix.md) names it.

**Cost.** The batches of a request that meets a download of over 2 s are reissued some steps later.

**Test.** `tests/coordinator/test_unreadable_datasets.py`:
`test_hanging_dataset_takes_one_thread_and_is_used_again_once_it_answers`.
