# A restore took the backup's own log for a surviving one

**Found by** an independent test of the ledger.

**How it showed.** With the backup below `lab/` and the coordinators lost, the restore kept the pending credit, which the old lab had already paid.

**Cause.** Any `archive.sqlite` near the backup's origin counted as containing every exported period.

**Fix.** Only `--log` covers payouts, and a backup that merely lies below that directory is ignored. Without `--log` the longest log is still
continued. Accepting the archives of all coordinators as proof was rejected: a directory that was moved and continued elsewhere looks the same.

**Cost.** Without `--log`, pending credit becomes `restored` even if the old lab's directory is intact. The command says how to repeat it.

**Test.** The first two tests in `tests/ledger/test_restored_payouts.py`, and `tests/ledger/test_payout_property.py`.
