# The evidence that a drain left counted as open audits

**Found by** an independent test of the fixes for evidence, which read the code.

**How it showed.** After a complete drain, a worker that started suspended warned of open audits, and started a second drain for them.

**Cause.** Since [passes are synced](K11-feigned-crash.md), files remain after every drain, and the runner took any file as an open audit.

**Fix.** A worker that ends without open audits leaves the file `volunteer/audits_closed`, which the next one deletes.

**Cost.** None. A worker that has started but has no session yet still waits up to a minute in a drain, since a check of those passes may have opened.

**Test.** `test_evidence_that_a_complete_drain_has_left_is_no_open_audit` in `tests/volunteer/test_drain.py`.
