# One damaged snapshot stopped retention for good (store-5)

**Found by** an independent test of the store.

**How it showed.** After one flipped bit in a new snapshot, every release failed, and the store had all 49 steps with `retained_steps = 16`.

**Cause.** `take_inventory` raised on the first snapshot that it could not confirm, so the segments never advanced and that snapshot stayed new.

**Fix.** An unreadable file is left out of what a release may rely on, and the rest goes on. The release reads every part of each new snapshot, and the updates that replace a spare snapshot; before, it read only part 0. A needed step whose file is lost stays retained (`add_lost_steps`). Before, the loss released it, and the next backup then deleted the intact copy.

**Cost.** The leader reads about 125 GB in each snapshot interval of `20b` (projected), in the background.

**Test.** `tests/replication/test_retention.py`.
