# K55: the test of a failure between segments ran only with kept traces

**Found by.** A review of the tests that were changed after a failure.

**How it showed.** Restored to recomputed passes, `test_microbatch_survives_a_failure_between_segments` failed: only the
last stage saved the batch.

**Cause.** The test was wrong. A recomputing replica acknowledges the whole gradient before it sends its second segment.
The last stage then resends that gradient when the connection closes, but the test's network never reported a closed
connection.

**Fix.** The test reports the disconnection after the link's delay, as the transport does, and runs with both kept and
recomputed passes. With a silent failure at that moment, the microbatch still times out and stays partly applied, which
is K34. It is a limit of the design, which `test_segments.py` asserts: the earlier stages lose that microbatch.

**Rejected or failed.** Reporting the disconnection at once: it overtook the acknowledgement, which one connection
cannot do.

**Cost.** None.

**Test.** `tests/worker/test_segments.py`.
