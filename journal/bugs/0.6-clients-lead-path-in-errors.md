# Errors sent a volunteer's path to peers (clients-lead)

**Found by** an independent test of the clients, by reading the code.

**How it showed.** It was not seen in a run. The default path has the user's name.

**Cause.** `DamagedFileError` named the whole path, and a deferred verdict had the text of an `OSError`.

**Fix.** They have only the file's name, and the error's description.

**Test.** `tests/replication/test_chunk_groups.py::test_damage_after_verification_is_detected`, `tests/verification/test_verifier.py::test_verdict_omits_the_path_of_a_failed_file`.
