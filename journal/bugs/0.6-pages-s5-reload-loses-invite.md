# A double tap, a reload or a slow lab lost a newcomer's invite (pages-s5)

**Found by** an independent test of the pages in a browser.

**How it showed.** The page said "You have signed up before" to a visitor who had never seen an invite.

**Cause.** Each submission drew a new token, and only its response had the invite.

**Fix.** A login has one token, so the leader sees a repetition. A second submission waits for the first, and both redirect to a page that can be reloaded. A new login continues a session whose request is unanswered.

**What remains.** After a restart of the portal, such a visitor must select "I have lost my invite".

**Test.** `tests/portal/test_signup_journey.py::test_repeated_submission_reload_and_history_show_the_same_invite`, `tests/portal/test_login.py::test_login_after_an_unanswered_request_asks_for_the_same_invite`.
