# Running coordinators did not notice that etcd had lost the log

**Found by** an independent test of leads from a review of the code.

**How it showed.** After all members restarted empty, nothing was saved, and the only alert blamed the disk.

**Cause.** A read beyond the log's end returned no entries, like a read at its end.

**Fix.** Each read shows the reader's position, and a log that is shorter or has another hash there ends the coordinator. Members without data no longer start (leads-2).

**Cost.** One more key in etcd for each entry.

**Test.** `test_log_refuses_a_reader_with_a_longer_or_another_history`.
