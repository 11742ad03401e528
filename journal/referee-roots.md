# The referee's roots

**Problem.** A commit needs the referee's weights root of every stage. For each tile, it reads and verifies the snapshot, applies up to 48 updates and hashes the result.
At `20b` that is 80 GB read and 160 GB hashed in every step. It began only after a replica had stored the step and the referee had downloaded all 1.3 GB through the supervisors.
Nobody had timed it, and no emulation charges it.

Measured on one core, for one stage: 1.0 s for each of the two hashes, and 0.55, 1.4 and 2.8 s for 1, 24 and 48 updates. With the reads and the verification of 24 updates, a stage takes 5 s.
24 stages therefore need 120 core-seconds, or 15 s on 8 cores, behind a download of 11 s at 1 Gbps (projected). A save has about 70 s.

## Threads did not help

The tree has leaves of 16 KiB, and the library releases the GIL for each of them: 400,000 times a stage. Measured on a busy machine, 8 threads that each hash 600 MB:

| Method | Wall, s | CPU, s |
|---|---|---|
| The library, one call a leaf | 3.83 | 5.24 |
| **A kernel with one leaf in each vector lane** | 0.62 | 2.27 |
| For comparison, the library on whole tiles | 0.38 | 1.30 |

On one core the kernel is no faster: 2.8 GB/s with AVX-512 and 1.6 with AVX2, against the library's 2.7 to 3.2. Larger leaves would change every stored root, so they were not an option.
A vector transpose instead of scalar copies gained 25% with AVX2 and nothing with AVX-512.

**A wrong measurement.** My first benchmark took 205 s for 24 stages. They shared one file reader, and so its lock, and other programs took most of the cores.

## Starting earlier

| Option | Decision |
|---|---|
| Download from the result on, and hash each tile as it arrives | It still leaves the larger of 11 and 15 s after the result, and more with a slow disk |
| Commit on the replicas' majority, and check the root later | That is the vote which [the commit rule](commit-rule.md) deleted |
| **Aggregators publish to the lab as to one more replica** | Kept. Tiles close throughout the contribution phase, so only the last ones remain. It costs an aggregator one more copy of its tiles |

The supervisor forwards each tile once, at the lowest priority, and drops it if 32 MB are queued. The referee trusts none of them: the result names the update's root, and any other or missing tile is downloaded as before.

The disk remains a requirement: 80 GB in each step of 160 s is 500 MB/s, unless the referees' memory holds the snapshots. No whole save at this size was measured.
