# client-6: a resumed `data prepare` kept the text of a damaged archive

**Found by.** An independent test of the clients and connectors.

**How it showed.** A `.gz` file failed at its CRC, after a checkpoint inside it. It was fetched again with its
modification time, and the repeated command exited 0 with the garbled documents.

**Cause.** A position inside a file survived that file's read error, although the checksum that covers its text comes
last. The fingerprint has only name, size and time.

**Fix.** A read error removes the positions inside files from the checkpoint.

**Rejected or failed.** Adding the inode's change time to the fingerprint: a corpus that was moved or had its
permissions changed would start again from the beginning.

**Cost.** After an input error, the work on the current file is repeated.

**Test.** `tests/data/test_resumption.py`:
`test_text_of_a_damaged_archive_is_discarded_although_its_copy_has_the_same_size_and_time`.
