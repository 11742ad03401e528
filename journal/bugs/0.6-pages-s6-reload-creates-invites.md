# Each reload of a replacement created another invite (pages-s6)

**Found by** an independent test of the pages in a browser.

**How it showed.** The second reload reached the daily limit, with no invite on the screen.

**Cause.** That of [pages-s5](0.6-pages-s5-reload-loses-invite.md).

**Fix.** One login obtains one invite, and its page is a GET.

**Test.** `tests/portal/test_signup_journey.py::test_repeated_submission_reload_and_history_show_the_same_invite`.
