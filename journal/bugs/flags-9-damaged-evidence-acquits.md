# A damaged copy of the evidence advised the overturn of a true flag

**Found by** an independent test of flags.

**How it showed.** With one bit flipped in the first referee's file, `admin evidence` said that the conviction was not confirmed, although the second referee's copy
confirmed it.

**Cause.** A chunk that did not match its digest counted as withheld, and the download stopped at the first file of that name.

**Fix.** `verify_evidence` hashes every chunk and all weights. Each download, backup and replay uses it, and a download goes on to the next holder. A referee replaces its
own damaged copy.

**Cost.** One hash of each evidence file when it is copied or has changed; not measured.

**Test.** `test_damaged_evidence_is_neither_copied_nor_kept` in `tests/testbed/test_evidence_copies.py`, and `test_evidence_file_replays_alone_and_detects_tampering` in
`tests/verification/test_verifier.py`, which expected the acquittal and now expects the refusal.
