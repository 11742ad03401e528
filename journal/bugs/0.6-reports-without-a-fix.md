# Reproduced reports on 0.6.0 that have no fix yet

[The known issues](../../README.md#known-issues) describe each of these without its id. The tests are in `tests/known_bugs`.

| Reports | Expected failures |
|---|---|
| history-5 (K44) | Fixed [unless the worker never returns](0.6-history-5-uncounted-hops.md) |
| scale-2 | `test_unpaid_work.py` |
| pages-s15 | `test_public_names.py` |
| pages-d13, pages-s14, pages-s16 | None yet |

These share the file of another report:

| Reports | File |
|---|---|
| inputs-15, inputs-16 | [inputs-13](0.6-inputs-13-remote-inputs.md) |
| pages-d3, pages-d6 | [pages-d1](0.6-pages-d1-restart-hides-a-stall.md) |
| pages-d9, pages-d10, pages-d12 | [pages-d4](0.6-pages-d4-wrong-dates.md) |
| pages-d8 | [pages-d7](0.6-pages-d7-second-appeal.md) |
| pages-d11 | [pages-s13](0.6-pages-s13-empty-public-page.md) |
| pages-s3, pages-s4, pages-s12 | [pages-s2](0.6-pages-s2-page-shows-an-old-state.md) |

**A wrong turn.** The change that listed the open bugs also narrowed two promises in the threat model to what the code does: bounded damage to the tested strategies, and the exclusion of optimizer state to the flagged node's stage. A narrower promise fixes nothing, so both have their wording of 0.6.0 again, and their violations are open bugs.
