# `data prepare` refused complete inputs (r-clients-5)

**Found by** an independent review of the fixes for the clients.

**How it showed.** It refused a Delta table that was only appended to, once its log had a checkpoint, and a complete subdirectory of an `hf download --local-dir` that was unfinished elsewhere. Release 0.6.0 accepted both.

**Cause.** The fixes of t-clients-1 and -5 counted every checkpoint, and every record of the download.

**Fix.** A checkpoint counts only if the log's first entry has expired, and a download's record only under the input.

**What remains.** An unfinished blob in the Hub's cache has no path, so it still refuses every directory of its repository.

**Test.** `tests/data/test_managed_directories.py`.
