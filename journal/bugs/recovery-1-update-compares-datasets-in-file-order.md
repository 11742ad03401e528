# An update compared datasets in the order of the file

**Found by** an independent test of the fix for further datasets of a mix.

**How it showed.** A new dataset that shared documents with a further one was accepted if the file listed it first.

**Cause.** Each dataset was compared with those above it. The failure then belonged to the active dataset, whose failed check an update tolerates.

**Fix.** An update first finds every digest. It then compares each dataset whose digest is not active with all the others.

**Failed attempt.** The first repair recognized an active dataset [by its location](final-1-dataset-replaced-in-place-is-not-compared.md).

**Cost.** None.

**Test.** `test_update_compares_only_a_new_dataset_with_each_other_one` in `tests/data/test_shared_documents.py`.

**In 0.6.0.** One held-out fraction replaces the comparison ([corpus-identity](../corpus-identity.md)); tested in `tests/data/test_mix_rules.py`.
