# A backup to a bucket failed on a steady link below 36 Mbps

**Found by** an independent test of inputs and outside services (inputs-5).

**How it showed.** At 24 Mbps, a backup exited 1 after 31 s with "error sending request".

**Cause.** One timeout of 30 s covered each whole request, while 16 objects of 8 MiB shared the link.

**Fix.** A download or a listing times out after 30 s without progress. The library reports no progress of an upload, so that gets 30 s plus its size at 32 KiB/s, as
between coordinators. The error names the timeout. The same backup now stores its 138 MB in 49 s (measured).

**Cost.** An upload of a full part to a frozen server fails after 286 s instead of 30 s. Log entries keep 30 s.

**Test.** `test_transfer_on_a_slow_link_outlasts_the_request_timeout` in `tests/store/test_s3.py`.

**What remains.** Uploads of 16 full parts need 3.8 Mbps (arithmetic).
