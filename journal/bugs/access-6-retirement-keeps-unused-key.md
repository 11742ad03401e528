# `retire-keys` left an unused key valid

**Found by** an independent test of the fix for stress-3.

**How it showed.** After one rotation, `new-key` issued a key that was not installed. `retire-keys` reported success, and that key still worked.

**Cause.** A retirement ended the epoch of the running key. For a key that an earlier retirement had kept, that epoch had already ended, so the entry changed nothing.

**Fix.** If the node runs with the kept key, the retirement ends the current epoch, and the command says that the running key has not changed.

**Cost.** Protocol: the field `retirement` of `Roster`. An operator who forgets the restart loses the newly installed key, and must issue another.

**Test.** `test_retirement_with_the_kept_key_refuses_an_unused_key` in `tests/cli/test_key_ownership.py`.
