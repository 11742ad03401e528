# leads-15: a truncated HTTP body ended the referee, which called the dataset corrupt

**Found by.** An independent test of untried leads.

**How it showed.** The referee exited with "its digest differs from the manifest's".

**Cause.** `read(n)` returns a body below its `Content-Length` without an error, and the referee did not retry
([data-3](data-3-http-error-ends-referee.md)).

**Fix.** A final `read()` raises `IncompleteRead`, so the message names the transfer, and the referee retries.

**Cost.** None.

**Test.** `tests/data/test_dataset_faults.py`: `test_truncated_body_is_a_failed_read_and_not_corruption`.
