# A new batch shape repeated `batch_index` within an epoch

**Found by** a comparison of the manual with the promises of 0.4.0. Promise 3 had been limited to one batch shape.

**How it showed.** After `microbatch_size` doubled, `ledger export --hops` gave new batches the `(epoch, batch_index, stage)` of earlier ones. No token was repeated: 12 random sequences of 20 shapes and mixes trained each at most once in an epoch, before the fix too.

**Cause.** [The index](leads-13-hop-epoch.md) was the dataset's position divided by the current batch size.

**Fix.** It counts the epoch's earlier batches of any shape. The promise has its original scope again.

**Cost.** After a change of the shape, `batch_index` is no offset into the dataset until the next epoch.

**Test.** `test_no_token_and_no_batch_index_repeats_in_an_epoch_whatever_the_phases` in `tests/data/test_mixture.py`.
