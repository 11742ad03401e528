# pages-d7, -d8: a second appeal hid the first, and reasons contradicted a decision

**Found by** an independent test of the pages.

**How it showed.** The first message and its answer vanished. A compensated node was advised to ask for compensation, and an overturned flag was still called proven.

**Cause.** The state had one appeal for each node. The texts ignored the held amount and the overturn.

**Fix.** The state keeps the answered appeals, and the dashboard, `admin appeals` and `volunteer ledger` show them. Each needed an answer of the operator, which bounds them. The texts follow the balance, and an account's line has its compensation.

**Cost.** One table of the state; an old log gives its earlier appeals too.

**Test.** `tests/dashboard/test_figures_after_faults.py`.
