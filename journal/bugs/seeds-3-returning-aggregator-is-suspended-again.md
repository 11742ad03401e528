# A simulated slow disk outlasted its fault, and an honest aggregator was suspended again

**Found by** the outcome search, with seed 9600282.

**How it showed.** A fault suspended a node from aggregating until step 13. Its tiles then failed in step 15, 39 s after the last fault, and it was suspended from that duty for 20 steps. It also submitted no update meanwhile.

**Cause.** The simulator. The node restarted 0.6 s before the end of a fault that delayed each fsync by 4 s, and synced its 14 evidence files in one call.
The simulator runs such a call at one instant and then waits for the sum of its delays, here 56 s. On a real process, that fault delays only the first fsync.
No tile or update may be sent before its evidence is synced, so the suspension was right for that disk.

**Fix.** Each simulated fsync has the delay that holds at its own start. The seed, its faults and the checker are unchanged.

**Cost.** None.

**Test.** `tests/testbed/test_simulated_slow_disk.py`.
