# An update compared datasets in the order of the file

**Found by** an independent test of the fix for further datasets of a mix (recovery-1, recovery-2).

**How it showed.** A new dataset that shared documents with a further one was accepted if the file listed it first. Every update of a mix of 16 datasets also downloaded 360 shards instead of 45.

**Cause.** Each dataset was compared with those above it. The failure then belonged to the active dataset, whose failed check an update tolerates.

**Fix.** An update first finds every digest. It then compares each dataset whose digest is not active with all the others.

**Failed attempt.** The first repair recognized an active dataset by its location. Another independent test (final-1) showed that one which was prepared again in place was then not compared.

**Cost.** None.

**Test.** `test_update_compares_only_a_new_dataset_with_each_other_one` in `tests/data/test_shared_documents.py`.
