# A repeated snapshot lost the index of saved steps

**Found by** the compatibility test of 0.4.0's payout periods, when it wrote a snapshot of an archive that already had a current one.

**How it showed.** `ledger export --from-step 0 --to-step 0` returned the totals of the whole run. From reading: `admin backup` and
`admin restore` reach this if the replay of the copied log writes a periodic snapshot at its very last entry.

**Cause.** Each snapshot writes one row with the saves since the previous snapshot, under the index of its last entry. A second snapshot at
the same entry replaced that row with an empty list.

**Fix.** `LedgerIndex.create_rows` writes no empty row. **Cost.** None.

**Test.** `tests/compatibility/test_payout_periods.py`, with `rewrite_snapshot`.
