# A restored run saved no step after a key had been retired

**Found by** an independent test of the operator's tools.

**How it showed.** The new referee refused its own coordinator, so the rollback never got its weights.

**Cause.** It replayed the old lab's `KeysRetired`, which is final, and the new keys had generation 0.

**Fix.** The keys of a restored lab start at the highest generation that any entry of the log has required. `run.json` records it for `new-key` and
`retire-keys`.

**Cost.** Format: a field in `run.json`. One more pass over the log's entries in a restore; not measured.

**Test.** `test_no_retirement_in_the_log_applies_to_the_keys_of_a_restored_lab` in `tests/ledger/test_restore_inputs.py`.
