# pages-s13, -d11: the public page was empty while the lab was down

**Found by** an independent test of the pages.

**How it showed.** A new visitor saw neither the run's name nor its contact. Separately, the account of a trusted invite was said to have no joined machine, although its machines are credited to other accounts.

**Cause.** The portal refuses a view that is older than 10 s, and the page had no other source.

**Fix.** The portal serves the description, phase and leaderboard of its latest view as `about.json`, and a page without a status shows them. It still shows no old figure of the training. The search says that no machine is credited to the account.

**What remains.** A portal that starts while the lab is down has no view.

**Test.** `tests/portal/test_outage_page.py`.
