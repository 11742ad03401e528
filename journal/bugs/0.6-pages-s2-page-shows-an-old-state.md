# pages-s2, -s3, -s4, -s12: the volunteer's page showed an old state as "working"

**Found by** an independent test of the pages.

**How it showed.** With the lab down, the worker suspended, or `volunteer open` suspended or ended, the page still said "working". A saved public name was answered with "you are not listed".

**Cause.** A failed request left the figures as they were, no request had a timeout, and the page ignored the age of the worker's state.

**Fix.** Each of these states is now "unknown", with the last known one beside it, and the credit is dimmed and dated. The age is measured on the server's clock, since a browser behind a tunnel has another. The answer to a saved name follows the lab's reply.

**Cost.** The page can be wrong for 30 s after a worker hangs, as `volunteer status` can.

**Test.** `tests/volunteer/test_page_faults.py`.
