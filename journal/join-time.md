# The time to join a stage of `20b`

## Problem

A volunteer who works six hours a day pays for a join every day. The target is a first hop within 240 s at 200 Mbps down.
The weights are 3.33 GB, which is 138 s at line rate. The only figure was [15 to 30 minutes](saturated-rounds.md#joins), simulated
for a stage of 8 replicas, whose few uplinks limit the download. A real stage has 167 replicas.

## Method

`python -m benchmarks.join_download` runs the production follower, scheduler and shaper in one process, with real bytes in real time.
Each source has a 40 Mbps uplink and a round trip of 50 to 200 ms. Averaging fills all uplinks for the last 54 s of every 150 s.
Hops take 11 to 20 Mbps, and other joiners 2 Mbps. Steps commit during the join, and the joiner fetches their updates (52.6 MB each).

The times below are measured up to the latest step on disk, plus 4.5 s for loading the weights and one forward pass, from
`planning/reference_stage.json`. They omit the start of the process, admission, wiring, relays, packet loss and the sources' time to rebuild a tile.
Each figure is one run, on a machine that was busy with other work.

## Newcomers: too few sources

While a source averages, a download gets 1/16 of its bytes, about 2.3 Mbps. Sixteen sources then fill a fifth of the downlink.
The worst join starts shortly before averaging, and meets it twice.

| Sources at a time | Start at a commit | 80 s after it | 120 s after it |
|---|---|---|---|
| 16 (before) | 206 s | 261 and 261 s | 234 s |
| 32 | | 233 s | |
| **48** | 200 s | 208 and 211 s | 213 s |
| 64 | | 196 s | |
| 96 | | 195 s | |

With 96 sources, incomplete tiles of 8 MB exceeded the transport's limit of 512 MiB, which closed a connection. With 64 they can reach 96% of
that limit, so a joiner uses 48, and the supervisor lists 64. Referees keep 16, because they download several stages at once.
A larger share during averaging was not tried, since [every save would wait for it](save-time.md).

## Returning workers: hashing each step

A worker that had missed fewer steps than the history holds fetched an update, hashed the whole stage, and only then fetched the next.
That took 5 to 9 s a step, of which the bytes need 2.2 s. Returning after 100 minutes was slower than joining.

| Change | Missed steps | Result |
|---|---|---|
| None | 40 | 336 s |
| Hash in 8 threads, and fetch three updates at once from 32 or 64 sources | 40 | Stopped at 11 s a step or more; see below |
| **Hash only snapshot steps and the last step** | 20, 40 and 62 | 71, 144 and 238 s |
| The same with 32 sources | 20 | 72 s |
| The same with 32 sources and three updates at once | 20 | 58 s; not kept, since it takes 105 MB more for each stage of a referee |
| **Fetch the latest step if the missing updates have more bytes** (from 64 steps) | 90 | 199 s for 3.39 GB; the updates would be 4.7 GB |
| A night, which exceeds the history | 200 | 207 s |

Each update is still verified against the log, and so is the step that results. A worker does not serve the weights of a step that it has not hashed.
Referees hash every step. Updates arrive more slowly than a snapshot, so between about 55 and 63 missed steps the rule saves bytes and costs up to 30 s.

## Threads made hashing slower

A tile is hashed in leaves of 16 KiB, and each leaf releases and takes the interpreter lock. The same pattern was in the hash that each replica
computes before every save. Three alternating runs for a stage with 24 updates since its snapshot:

| Variant | Seconds | CPU seconds |
|---|---|---|
| 8 threads (before) | 8.0 to 11.2 | 15.7 to 22.0 |
| 1 thread | 2.1 to 2.4 | 2.1 to 2.4 |
| **8 threads compute tiles, and one at a time hashes** | 1.8 to 2.7 | 3.2 to 5.3 |

The hash later moved to one thread, because it [delayed local updates](step-pauses.md).

## Waking from sleep

`tests/testbed/test_simulated_sleep.py` stops one worker and its link in each of three stages for 7 steps of 10 s, and advances only its boot clock.
In four simulated seeds, 6 of 12 workers had work in the first save after waking, 2 in the second and 4 in the third. Nothing needed a fix for that.

Two cases cost more than two steps:

- A check that lapses while its subject sleeps suspends that worker for two steps when it returns, because a cheater could feign sleep.
  A repetition within 256 steps doubles the suspension.
- With steps of 2 s, which are little longer than a microbatch's round trip, the first save with work was the second to the fifth (36 runs).

A `20b` worker that sleeps for a night also needs the 207 s above, which is 1.4 steps.

## More sources, fewer bytes, and a paced downlink

A trace showed 8 MB/s during averaging, which is 1.3 Mbps from each of 48 sources. The limit on incomplete tiles now counts bytes, so a joiner can use 128 sources. It adds them
only while each gets 100 KB/s, or a slow downlink's requests would time out. [Pacing](household-delay.md#downloads) leaves about 180 of 200 Mbps, which the benchmark's shaper stands in for.

| Start 80 s after a commit, one run each | Seconds |
|---|---|
| 48 sources, 200 Mbps | 206 |
| 128 sources | 178 |
| Also 180 Mbps | 200 |
| **Also Huffman-coded exponents**, which save 17% of the bytes for 9 ms of CPU time a tile at each end | 160 |

The last variant took 189 s from a commit, and 178 s after a night. An earlier run of the latter took 244 s, on cores that six other benchmarks saturated. The weights are Gaussian.

## Admission, wiring and a whole day

`benchmarks/volunteer_day.py` runs the production worker and lab in the simulator; [the benchmarks](../docs/benchmarks.md#part-time-volunteers) have its results.
Two first versions were wrong. Simulating the snapshot took 1,150 s, probably because the tiles of `tiny` fit in very few requests, so it is now a fixed wait. With `time_scale = 60`,
some updates took a minute each, because the download's timers are not scaled, so the benchmark runs unscaled.
