# A dataset that was replaced in place was not compared

**Found by** an independent test of the fix of recovery-2.

**How it showed.** A dataset's directory was replaced by one that held another dataset's held-out documents as training data. `admin update --yes` accepted it in two of two runs.

**Cause.** `_resolve_mix` recognized an active dataset by its location, although its digest was new.

**Fix.** An update first finds every digest, and recognizes an active dataset by it.

**Cost.** None.

**Test.** `test_update_compares_only_a_new_dataset_with_each_other_one` in `tests/data/test_shared_documents.py`.

**In 0.6.0.** One held-out fraction replaces the comparison ([corpus-identity](../corpus-identity.md)); tested in `tests/data/test_mix_rules.py`.
