# Every update compared every pair of datasets

**Found by** an independent test of the fix for further datasets of a mix, which caused it.

**How it showed.** With 16 HTTP datasets, an update of only `total_steps` downloaded 360 shards instead of 45.

**Cause.** `check_compatibility` read the held-out splits of all earlier datasets for each dataset, also for unchanged pairs.

**Fix.** An update compares only the datasets that are not active with the others.

**Cost.** None.

**Test.** `test_update_compares_only_a_new_dataset_with_each_other_one` in `tests/data/test_shared_documents.py`.

**In 0.6.0.** One held-out fraction replaces the comparison ([corpus-identity](../corpus-identity.md)); tested in `tests/data/test_mix_rules.py`.
