# A restore paid a compensation again

**Found by** an independent test that followed earlier leads.

**How it showed.** A compensation between the backup's last save and its end was in a period of the old lab, and in the first one of the new lab.

**Cause.** Entries after a save belong to the next saved step, which is another number in each lab.

**Fix.** They keep the number that they had in the old lab, which is the first skipped one. An operator who continues after the last paid step thus
pays them exactly once, whether the old lab did or not. Dropping them from all periods would have underpaid.

**Cost.** Format: a field in `RunRestored`.

**Test.** `test_compensation_is_paid_at_most_once` in `tests/ledger/test_restored_payouts.py`.
