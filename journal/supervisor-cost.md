# What a supervisor spends on each microbatch and each check

**Problem.** A stage cannot be split over processes, so its supervisor must stay below half of a core with 417 replicas. With 4,000 workers, the last stage's
spent 23% of its time on the signatures of paths. Experts triple the microbatches a second, and so that cost.

## Paths

Each of a path's 23 senders signs its link. That keeps a false name out of a grant, and proves who wrote it.

| Option | Time for a claim | Outcome |
|---|---|---|
| Verify every signature | 1,790 to 1,930 µs (measured) | 13% of a core at the 70 claims a second of 10,000 dense workers, and about 40% with experts (projected) |
| Verify one random link, and all of them at a fork | A twenty-third | Not built. Most false paths would get a grant, and promise 4 reads its dependencies from the path |
| Only a keyed hash for each link | As below | Not built. A successor cannot verify it, so a false one would accuse a pair, and prove nothing |
| Verify on another thread | The same | Not built. It frees the event loop, but not the process |
| **A keyed hash beside each signature** | **125 µs** (measured) | A link grows from 64 to 72 bytes |

The key is derived from the run's secret, and arrives with the wiring. A link with another tag needs its signature, so a cheater, or a worker with the key
of a lab before its restore, costs only its own link. Both times are of three alternated loops over a path of 24 nodes, on one core.

## Checks

I expected the scans over all open checks to come next. A profile of two simulated stages of 417 replicas, whose keys were all new, showed the draw of a peer instead.
It made several Python calls for every replica, for each screen and check. Shares are of the samples in the coordinator's code, one run each, about 2,000 samples.

| Part | Before | After | Change |
|---|---|---|---|
| Listing the free peers | 15.6% | 5.9% | One set of the busy ones; `Member.node_id` is a field |
| Drawing one of them | 10.8% | 5.4% | Only the drawn peers are tested, until the first is eligible |
| Reading a batch | 8.3% | 6.0% | The configuration of a data phase is built once |
| Finding the checks whose progress the log lacks | 5.2% | 9.8% | None in that run. A routine check is now skipped, which was not profiled |

The coordinator's share of the whole simulation fell only from 7.0% to 6.6%, which is within the noise of a shared machine. The draw is still linear in the stage,
since it counts the active replicas. No process was measured with 10,000 workers.

## Growth over a long run

`python -m benchmarks.resource_growth scenarios/soak.toml`, measured once at fb1c100c: 1,902 steps of 5 to 14 real workers, with churn and a forger, and no violation.

| Saved step | 178 | 537 | 1,032 | 1,776 |
|---|---|---|---|---|
| The coordinator's memory, MB | 81.9 | 86.6 | 90.1 | 91.9 |
| The referee's memory, MB | 67.6 | 70.0 | 70.4 | 71.5 |
| The oldest worker's memory, MB | 59.9 | 61.3 | 61.7 | 63.2 |
| The coordinator's disk without event logs, MB | 9.6 | 19.2 | 27.7 | 43.6 |

Memory still rises by 1.5 to 2.5 kB a step, which would be about 100 MB in 50,000 steps. The cause was not isolated, and a swarm of this size cannot show growth that
follows the number of workers. The lab's disks grow with the log, which is kept for ever. A worker's disk and all open files stay level.
