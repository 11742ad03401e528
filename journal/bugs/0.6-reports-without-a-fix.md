# Reproduced reports on 0.6.0 that have no fix yet

[The known issues](../../README.md#known-issues) describe each of these without its id. The tests are in `tests/known_bugs`.

| Reports | Expected failures |
|---|---|
| history-5 (K44) | Fixed [unless the worker never returns](0.6-history-5-uncounted-hops.md) |
| scale-2 | `test_unpaid_work.py` |

**A wrong turn.** The change that listed the open bugs also narrowed two promises in the threat model to what the code does: bounded damage to the tested strategies, and the exclusion of optimizer state to the flagged node's stage. A narrower promise fixes nothing, so both have their wording of 0.6.0 again, and their violations are open bugs.
