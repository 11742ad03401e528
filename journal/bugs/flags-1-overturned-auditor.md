# An open audit flagged its auditor again after an overturn

**Found by** an independent test of flags.

**How it showed.** An auditor had attested for two subjects. When the second subject returned after the flag and its overturn, the referee convicted
the auditor again.

**Cause.** A flag closed only the checks whose subject was the node. Its attestations stayed in other checks, and a new assignment gave them a date
after the overturn.

**Fix.** A flag removes the node's attestations from every check. Dating each conviction by the opening of its check was not built: restored checks
have no such date.

**Cost.** None.

**Test.** `test_attestation_from_before_a_flag_never_reaches_the_referee_again` in `tests/coordinator/test_overturn.py`.
