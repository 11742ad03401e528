# A new dataset was not compared with an unreadable one

**Found by** an independent test of the fix of final-1, which read the code.

**How it showed.** While an active dataset was unreadable, an update accepted a new one that trains on its held-out documents.

**Cause.** An update tolerates the failed check of an active dataset, and then left it out of the comparison.

**Fix.** A new dataset is compared with every active one, and refused if that fails. An update that adds none still succeeds.

**Cost.** To add a dataset during such an outage, the operator must give the unreadable one weight 0.

**Test.** `test_update_refuses_a_new_dataset_while_an_active_one_is_unreadable` in `tests/data/test_shared_documents.py`.

**In 0.6.0.** One held-out fraction replaces the comparison ([corpus-identity](../corpus-identity.md)); tested in `tests/data/test_mix_rules.py`.
