# A referee with an outdated log delayed saves for an overturned flag

**Found by** a review of the code, and then reproduced in the simulator.

**How it showed.** A referee convicted a node and then read no further entry. After the operator overturned the flag, no step was saved in the 20 s of the test. The limit of such a delay is at least 60 s.

**Cause.** The referee repeats `DelaySaves` until its own log has the flag. The leader ignored that only while the node was flagged.

**Fix.** `DelaySaves` has each flag's `entry_count`, and the receiver applies the same test to it as to the flag itself. That also covers a conviction from a check that began before the overturn.

**Cost.** The message changed.

**Test.** `test_referee_that_cannot_follow_the_log_delays_no_save_after_an_overturn` in `tests/testbed/test_lifecycle_stalls.py`.
