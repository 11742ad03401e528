# An invite in a UTF-16 file was refused with the wrong advice

**Found by** an independent test that followed the manual.

**How it showed.** A file that Windows PowerShell 5.1 had written, and a mistyped file name, both gave the advice to copy the invite again or to upgrade.

**Cause.** The file was decoded with replacement characters, and a name that was no file was parsed as an invite.

**Fix.** Decoding is strict, and the error says to save the file as UTF-8. The other error says that the argument is not the name of a file. The encoding is not guessed.

**Cost.** None.

**Test.** `test_invite_file_in_another_encoding_or_a_missing_one_is_named` in `tests/cli/test_key_ownership.py`.
