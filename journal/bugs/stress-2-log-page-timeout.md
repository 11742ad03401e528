# A page of the log that took over 3 s could never be read

**Found by** an independent stress test.

**How it showed.** At 2 Mbps, `ledger export` failed and the referee never passed an import of 20,000 invites.

**Cause.** A page had 256 entries of any size, and a fixed timeout.

**Fix.** Pages of entries and of stage records have at most 1 MiB, or one item. A server answers a request for more than 32 KiB with the size, and the reader asks again
with a timeout for 16 KiB a second. A silent peer still times out after 3 s.

**Cost.** One more round trip for each large page.

**Test.** `test_page_that_takes_longer_than_the_attempt_timeout_is_copied`.
