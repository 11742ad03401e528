# A full copy that lacked one file never voted after a restart (r-copies-1)

**Found by** an independent review of the fix of [leads-2](0.6-leads-2-emptied-copy-votes.md).

**How it showed.** One coordinator was down. Another had a disk that was full except for the reserve, and one row without a file, which a crash during a deletion leaves too. After a restart the two formed no majority, so no entry could be logged, not even one that releases objects. With 0.6.0 they did.

**Cause.** A node fetches its missing files before a peer counts towards its vote, and a failed write of its own disk counted as a failure of that peer. A put that the full copy had refused before its restart had the same effect.

**Fix.** While a complete directory catches up, it records a file that it cannot write as damaged. It then votes, never denies that object, reports it in the alert `store`, and fetches it once there is space. An empty or old directory still needs the files.

**Rejected.** Voting without the peer's changes: an old image that no cursor reveals would deny them. Writing the file into the reserve: many files would leave no space for the log.

**Cost.** A full copy downloads each file that it lacks once before it votes, although it cannot keep it.

**Test.** `test_full_copy_votes_after_a_restart_and_fetches_its_files_later` and `test_empty_copy_does_not_vote_without_space_for_its_files` in `tests/store/test_damaged_directories.py`.
