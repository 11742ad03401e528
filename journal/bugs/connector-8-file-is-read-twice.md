# `data prepare` read a file twice

**Found by** an independent test of the clients and connectors.

**How it showed.** A file that was named, and also lay in a named directory, gave each of its documents twice.

**Cause.** The arguments were expanded independently.

**Fix.** Each directory entry is read once. Two links to one file still count as two files.

**Cost.** A dataset that 0.4.0 prepared from overlapping arguments has another digest when it is prepared again.

**Test.** `test_file_that_several_arguments_cover_is_read_once` in `tests/data/test_equivalent_inputs.py`.
