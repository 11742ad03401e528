# An error page replaced a dataset's cached manifest

**Found by** an independent test of the fix for [user-4](user-4-restart-during-dataset-outage.md).

**How it showed.** A coordinator that restarted while the server answered with HTML and status 200 exited, and did so again once the server answered 503.

**Cause.** The body was cached before it was decoded.

**Fix.** A body that is no manifest counts as a failure of the server.

**Cost.** None.

**Test.** `test_manifest_of_a_failing_server_is_read_from_the_cache_after_a_restart[error page]`.
