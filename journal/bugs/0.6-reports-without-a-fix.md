# Reproduced reports on 0.6.0 that have no fix yet

[The known issues](../../README.md#known-issues) describe each of these without its id. The tests are in `tests/known_bugs`.

| Reports | Expected failures |
|---|---|
| history-5 (K44) | `test_each_submitted_hop_is_saved_or_refused_after_both_ends_of_its_session_have_crashed` |
| inputs-13, inputs-15, inputs-16 | `test_dataset_faults.py` |
| scale-2 | `test_unpaid_work.py` |
| pages-d1, pages-d3, pages-d4, pages-d6, pages-d7, pages-d8, pages-d9, pages-d10, pages-d12 | `test_dashboard_faults.py` |
| pages-s2, pages-s3, pages-s4, pages-s12 | `test_volunteer_faults.py` |
| pages-s11, pages-s13 | `test_signup_faults.py` |
| pages-d11, pages-d13, pages-s14, pages-s15, pages-s16 | None yet |

**A wrong turn.** The change that listed the open bugs also narrowed two promises in the threat model to what the code does: bounded damage to the tested strategies, and the exclusion of optimizer state to the flagged node's stage. A narrower promise fixes nothing, so both have their wording of 0.6.0 again, and their violations are open bugs.
