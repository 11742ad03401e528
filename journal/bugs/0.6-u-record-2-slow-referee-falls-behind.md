# A referee with a slow disk fell ever further behind the log (u-record-2)

**Found by** an independent check of clients' records under faults.

**How it showed.** When each fsync of the only referee took 2 s, steps of 2 s took 10, 40 and 52 s, and the alert said that the referee had not answered for two minutes. With 2.5 s, no step was saved for a minute.

**Cause.** The leader announces each entry, up to five a second, and each announcement got a transaction of its own under the replica's lock. The reads that fetch a whole page waited in the same queue.
A follower therefore applied one entry for each fsync. Supervisor hosts share that code.

**Fix.** The announcement whose entry is next applies all consecutive waiting ones in one transaction. The same run then saved a step every 6 to 8 s, without an alert (measured once on real processes).

**A wrong first attempt** let every holder of the lock apply the waiting entries. Steps took 6 s too, but each old announcement then waited for a transaction of newer ones, so the queue grew, the reads starved, and the alert stayed.

**Cost.** None for a follower that keeps up.

**Tests.** `test_entries_that_are_announced_during_a_transaction_share_the_next_one` and `test_announcement_whose_entry_is_applied_waits_for_no_further_transaction` in `tests/runlog/test_archive_copies.py`.
