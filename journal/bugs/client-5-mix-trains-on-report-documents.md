# client-5: a mix trains on another dataset's `report` documents (partly open)

**Found by.** An independent test of the clients and connectors.

**How it showed.** The second dataset was a subset of the first corpus with a smaller `--heldout-fraction`. 46 of 3,599
documents in the workers' evidence were `report` documents of the first.

**Cause.** A document's split is the quantile of its hash against the fraction, so it depends on the fraction, which no
manifest records.

**Fix.** `init` and `admin update` refuse a dataset whose `scoring` split has a `report` document of another dataset of the mix. With equal
fractions there is none. With unequal ones, that split is a random sample of the exposed documents, so no training shard is read.
Without a tokenizer, lines are compared if their hashes show that each is a whole document.

**What remains.** The sample misses an overlap of fewer than about 1 / fraction documents, and a larger one if a split exceeds 8 shards. Datasets without a tokenizer are not
compared if their documents have several lines, since their shards do not show where a document ends. `admin update` skips those that are unreadable or already have weight 0.

**Rejected or failed.** Comparing all lines would refuse valid mixes: two disjoint halves of this project's 542 source files, with equal fractions, had 37 such lines in common. The rest was only considered. Refusing unequal fractions would refuse the common mix of a large and a small
corpus without shared documents, and needs a new field, which changes every digest. Searching the training shards
is exact, but reads the whole corpus in `init` and `admin update`. Evaluating only the documents that every dataset holds out leaves a small corpus almost none.

**Cost.** Each check of a further dataset reads its two held-out splits, and those of each earlier dataset. One of 8 shards took 1.9 s from a local disk.

**Test.** `tests/data/test_shared_documents.py`. The expected failure `test_mix_does_not_train_on_the_report_documents_of_another_dataset` shows the rest.

**In 0.6.0.** One held-out fraction replaces the comparison ([corpus-identity](../corpus-identity.md)); tested in `tests/data/test_mix_rules.py`.
