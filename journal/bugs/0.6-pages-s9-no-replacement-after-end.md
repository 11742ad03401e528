# A lost invite could not be replaced after the end of training (pages-s9)

**Found by** an independent test of the pages in a browser.

**How it showed.** Signup refused everybody, and the public page dropped its link, although held credit needs `join`.

**Cause.** The end was checked before the identity.

**Fix.** Only identities without an invite are refused. The page links to "Replace a lost invite", and keeps the contact.

**Test.** `tests/portal/test_signup_rules.py::test_lost_invite_is_replaced_after_the_end_of_training`, `tests/portal/test_signup_journey.py::test_lost_invite_is_replaced_from_the_public_page_after_the_end`.
