# A dataset could not move while the first one was unreadable

**Found by** an independent test of the connectors.

**How it showed.** One server had both datasets and stopped. `admin update` refused a local copy of the second, although the alert advises that.

**Cause.** Each check compared the dataset with the first one's tokenizer and held-out documents.

**Fix.** A dataset whose digest is active is not compared again. A new one is still refused, with the name of the unreadable file, since nothing else shows that it has the run's end token and none of its held-out documents. Coordinators that are started with `--dataset COPY` read the first dataset there.

**Cost.** None.

**Test.** `test_active_dataset_can_move_while_the_first_one_is_unreadable` in `tests/data/test_shared_documents.py`.
What remains is an expected failure in `tests/known_bugs/test_ambiguous_inputs.py`.

**In 0.6.0.** One held-out fraction replaces the comparison ([corpus-identity](../corpus-identity.md)); tested in `tests/data/test_mix_rules.py`.
