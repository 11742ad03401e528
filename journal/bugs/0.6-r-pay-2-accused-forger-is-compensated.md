# r-pay-2: an accused forger was compensated while the referee was down

**Found by** an independent review of the fixes of verdicts.

**How it showed.** The only referee was down. An auditor's replay of a forged update failed, and the forger left. `ledger unverified` listed it like an honest absentee, and `admin compensate --all` recorded its 168 credits. The referee returned and flagged it from the auditor's copy, and the payout gave it 9.21 of 100 USD.

**Cause.** A disputed check of an absent node becomes held like any other. The fix of pay-2 covered only the referee's verdicts.

**Fix.** `--all` and `--account` omit each node with a disputed check, and name it. `ledger unverified` gives the reason `disputed`. `--node` still pays, because an accusation can be false.

**Cost.** None.

**Test.** `test_node_with_a_failed_replay_is_compensated_only_by_its_id` in `tests/ledger/test_convictions.py`.

**What remains.** A dispute that 0.6.0 logged has no such mark.
