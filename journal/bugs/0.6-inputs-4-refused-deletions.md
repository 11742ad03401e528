# A bucket that refused deletions grew without bound, and nothing said so (inputs-4)

**Found by** an independent test of the inputs.

**How it showed.** On a service without `DeleteObjects`, no object was deleted by step 36, and `status` had no alert.

**Cause.** obstore sent each deletion as a bulk request. The failure became an event that nothing read.

**Fix.** Each deletion is a plain `DELETE`. A refused deletion stops no other. A failed release is repeated after 5 s, and then at doubling intervals of up to 300 s, without logging the same entry again. The third failure in a row raises the `store` alert on every coordinator.

**Cost.** obstore 0.12.1 or later is required.

**Test.** `tests/store/test_retention_support.py`, and `test_failing_release_is_reported_and_repeated_without_a_further_step` in `tests/testbed/test_store_repair.py`.
