# Older stalls, seed failures and untested environments

These were listed as open by the developers. Nothing was changed for them.

| Bug | What was run | Result |
|---|---|---|
| K46: undiagnosed stalls | Simulator seeds 83000 to 83059 | All passed, and recovery took at most 8.1 s. The original was a run of real processes with 0.01 to 0.05 cores for each worker. Neither it nor the large run was repeated |
| K53: seeds 6000043 and 100291 | Both, on a busy machine | Both exceed the simulator's 120 s of CPU. With a higher limit, both pass, so they are slow seeds and no endless loops |
| K53: the six failures at 1032e1f | All six | Four passed. 1800011 and 1830095 broke rule 3 at one commit and passed at a later one, so a seed shows this only by chance |
| K65: a real ENOSPC | Coordinators on a full tmpfs for 35 s: one of one, one of three, and all three | No coordinator exited, and etcd did. Saving resumed once there was room and etcd was restarted, and `check` passed |
| K65: other versions of etcd | The tests of the log with 3.4.16; 3.5 and later were not available | All passed but one: above its quota, 3.4.16 refuses even reads, unlike 3.4.23. In the source of a later etcd, `initial-cluster` is still parsed only without a write-ahead log |
