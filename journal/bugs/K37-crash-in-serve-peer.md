# A worker crashed in `serve_peer`

**Found by** the run of 10,008 workers.

**How it showed.** A `mutate_messages` cheater got `None` as the reply to a fetch, and exited.

**Cause.** The cheater's own rule `FetchChunks:ignore` replaces its handler's reply with `None`, which the production code then charged to the peer's budget. No
production handler returns `None`, and no peer can cause it.

**Fix.** The cheater serves fetches without a budget.

**Cost.** None.

**Test.** `tests/testbed/test_ignored_fetches.py`.
