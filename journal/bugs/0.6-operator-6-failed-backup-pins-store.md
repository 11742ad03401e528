# A refused or failed backup stopped all deletion from the store

**Found by** an independent test of the operator's tools (operator-6), and the design review.

**How it showed.** After three refused backups, a store with `retained_steps = 16` had all 76 steps. The shipped unit repeats a failed backup every minute.

**Cause.** The pin was logged before the destination was examined, and only a success removed it. Otherwise it lasted 64 steps, which a full store never saves.

**Fix.** The destination is examined first, so a refusal logs nothing. A command that fails logs `BackupAborted`. A running one renews its pin from a thread at least
every 30 s, and the leader logs `BackupExpired` after 120 s without a renewal. If a pin lapses and objects are released, the backup fails, as before.

**Attempts and wrong guesses.** At first the leader logged `BackupAborted` too. The simulator's oracle rejected that, because each operator's entry must stem from one
command.

**Cost.** Two new entry types, two entries a minute during a backup, and a second download of the lab's state.

**Test.** `tests/cli/test_backup_pin.py` and `tests/testbed/test_backup_pins.py`.
