# A coordinator's listing was quadratic, so every backup of an old run in a bucket failed

**Found by** the design review, and confirmed by an independent test of the limits (limits-6).

**How it showed.** With 2.3 million keys, the first page of a listing timed out after 300 s. With 600,000, the bucket listed 2.1 million keys for one listing.

**Cause.** For each page of 100,000 keys, the gateway listed all remaining keys. Each backup listed the whole source twice.

**Fix.** `Store.list_keys` has a limit, which both forms of the store honour. The deletion of released files lists only the prefixes that can have some. The same 600,000
keys now cost 654,000 listed ones (measured).

**Attempts and wrong guesses.** Stopping exactly at the limit can skip keys, because SeaweedFS lists `a/` before `a-b`. A listing of a bucket therefore reads 10,000 keys
further, and sorts.

**Cost.** A tenth more keys than the minimum.

**Test.** `test_paged_listing_reads_each_key_once` in `tests/store/test_gateway.py`, and `test_limited_listings_skip_no_key_that_the_server_lists_late` in
`tests/store/test_s3.py`.
