# An overturn in each lab paid the same credit twice

**Found by** an independent test of flags.

**How it showed.** The lost lab had overturned a flag and paid the credit. The restored lab had the flag again, and its overturn made the credit
pending again.

**Cause.** A restore voided only the pending credit of unflagged nodes.

**Fix.** A restore without `--log` marks all credit that the old lab may have paid. An overturn makes flagged credit `restored`. Unverified credit is
listed as `uncertain`, and `admin compensate --all` omits it, because the old lab's later compensations are forgotten too.

**Cost.** Format: fields in two entries and in `Balance`. After such a restore, `--all` needs `--include-uncertain`.

**Test.** `test_overturn_in_each_lab_pays_once` in `tests/ledger/test_restored_payouts.py`.
