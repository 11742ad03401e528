# `check` understated unpaid credit

**Found by** an independent test that followed earlier leads.

**How it showed.** After a compensation of expired credit, a node's later unverified credit looked paid in `ledger unverified` and in the warning of
`check`.

**Cause.** Both compared the unverified credit with a total that includes the compensation of expired credit.

**Fix.** `Balance.sum_uncompensated_credit` is the one definition, and both use it.

**Cost.** The listing's `compensation` no longer includes expired credit.

**Test.** `test_expired_credit_is_compensated_only_for_excused_nodes` in `tests/ledger/test_export.py`.
