# Mistyped S3 inputs ended in tracebacks

**Found by** an independent test of the clients and connectors (u-clients-5).

**How it showed.** `data prepare` ended with a panic for a bucket with a space or the endpoint `http://127.0.0.1.5:9`, and with a `ValueError` for `s3://bucket//prefix`.

**Cause.** The check of inputs-16 omitted the bucket and numeric hosts, and `obstore` removes a prefix's leading slash from its listing.

**Fix.** Each gives an error before any request.

**Cost.** None.

**Test.** `tests/data/test_mistyped_buckets.py`.
