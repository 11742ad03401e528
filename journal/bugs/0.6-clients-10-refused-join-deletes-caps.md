# A refused `join` deleted the caps of the page

**Found by** an independent test of the clients (clients-10).

**How it showed.** After a `join` with another account's invite, the login service ran without its monthly and memory caps.

**Cause.** `run_join` deleted `caps.json` before anything else.

**Fix.** Nothing deletes it. A command changes only the caps that it names, and `join` restores the earlier ones if it fails without having been accepted by the run. See [the design](../verified-installation.md).

**Cost.** None measurable; two small files are written when a cap changes.

**Tests.** `test_caps_of_the_page_survive_another_tab_a_restart_and_a_refused_join`, in Chromium, and `tests/cli/test_installation_lifecycle.py`.

**What remains.** A `join` that is killed before the lab has answered keeps the values that it named.
