# client-5: a mix trains on another dataset's `report` documents (open)

**Found by.** An independent test of the clients and connectors.

**How it showed.** The second dataset was a subset of the first corpus with a smaller `--heldout-fraction`. 46 of 3,599
documents in the workers' evidence were `report` documents of the first.

**Cause.** A document's split is the quantile of its hash against the fraction, so it depends on the fraction, which no
manifest records.

**Fix.** None yet, and none was built. Datasets that share documents must be prepared with one fraction.

**Rejected or failed.** Considered only. Refusing unequal fractions would refuse the common mix of a large and a small
corpus without shared documents, and needs a new field, which changes every digest. Searching the training shards for
the held-out documents is exact, but reads the whole corpus in `init` and `admin update`. The most promising fix
evaluates only the `report` documents that every dataset of the mix holds out.

**Test.** The expected failure `test_mix_does_not_train_on_the_report_documents_of_another_dataset` in
`tests/known_bugs`.
