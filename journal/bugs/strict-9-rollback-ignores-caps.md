# A rollback used workers that only answer audits

**Found by** two independent tests, which read the code. Both faults were reproduced in the simulator.

**How it showed.** A worker outside its hours or above its traffic cap stored the weights of a rollback, and so could count as a holder. Separately, a partial download stayed on disk for good after a crash.

**Cause.** A rollback needs no earlier step, so its round took every member. Only the process that had begun a download deleted its file.

**Fix.** Heartbeats say whether a worker only answers audits, and the round omits it. Any process deletes the file once a later step is saved.

**Cost.** One byte for each heartbeat.

**Test.** `tests/testbed/test_rollback_downloads.py`.
