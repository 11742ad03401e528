# `check` ignored the evidence of a referee without an archive

**Found by** an independent test, as a lead.

**How it showed.** `swarmpipe check` exited 3 on the stored run of 0.1.0, and said that no directory had a flag's evidence. The referee's had it.

**Cause.** A directory without an archive may have been wiped, so it does not count toward a violation. It was also omitted from the search.

**Fix.** The search reads every node's directory. The flag's hash verifies what it finds.

**Cost.** None.

**Test.** `test_check_finds_the_evidence_in_a_referee_directory_without_an_archive` in `tests/compatibility/test_stored_formats.py`.
