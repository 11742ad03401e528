# Updates failed from a server that labels builds with `Content-Encoding: gzip`

**Found by** an independent test of the inputs (inputs-14).

**How it showed.** The worker reported that the download exceeded its signed length, although the installer had worked.

**Cause.** tuf's fetcher decodes the body.

**Fix.** `ReleaseFetcher` reads the stored bytes with `urllib`, as `curl` does. `install.ps1` uses `WebClient` for the same reason, which has not run on Windows.

**Cost.** One connection for each request.

**Tests.** `test_content_encoding_of_a_build_is_ignored`.
