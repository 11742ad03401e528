# A healed partition delayed a later cutoff

**Found by** the developers, on real processes: one cutoff came 29 s late after 11 of 14 workers had returned.

**How it showed.** In a simulation with steps of 2 s, five of the first stage's eight replicas returned from a partition of 50 s. The second cutoff after that was scheduled 22 s after its commit.

**Cause.** A cutoff waits for the median return time that the first stage reports. The returning replicas still reported the 14 to 47 s after which they had dropped their microbatches, because only a new sample removed old ones.

**Fix.** A replica without successors discards its samples, and measures no microbatch that it started before then.

**Cost.** Such a replica has no part in the median until it has started another microbatch.

**Test.** `tests/testbed/test_cutoff_after_partition.py`. The run on real processes was not repeated.

**The rest.** That rule needs the partition to unwire the replica. One that keeps its successors still measured the outage: after a partition of 30 s, 0.5.0 scheduled a cutoff 22 s late (simulated).
Ignoring only the microbatches with a failed attempt left 7 s, from those that had waited for any successor. A replica now measures a microbatch only if it was sent, and no attempt failed.
Eight partitions of 15 to 60 s then gave 1.3 s each.
