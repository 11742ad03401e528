# One object for which the bucket answered 500 stopped all saves (r-store-2)

**Found by** an independent review of the fix of limits-5, which caused it.

**How it showed.** The reads of one update failed until it was put again, as on a server with a lost volume. No further step was saved, although the referee had the update.

**Cause.** The check before each save asks for the size of every new file, and failed as a whole if one request did.

**Fix.** A file whose request fails counts as unconfirmed, and the referee puts it again like a lost one. If it has no copy and the latest step needs the file, the check fails with the request's error.

**Cost.** A temporary error can cause a needless upload of that file.

**Test.** `test_file_whose_requests_fail_is_put_again_and_stops_no_save` in `tests/testbed/test_store_repair.py`.
The changed order of tasks made the loss of `test_full_store_frees_itself_once_fewer_steps_are_retained` diverge at step 47, which paused its run. That test now turns the pause off.

**What remains.** If the requests begin to fail after the referee's check, and before the next release, every release fails until they succeed. The `store` alert names the object.
