# The client's configuration at full size

## Questions, written before each run

1. *4,008 workers with the shape of `20b`.* Which phase of a step takes the time when 24 stages of 171 replicas exchange 960 tiles each, and what do churn, flags, a failover and a partition cost then?
   One machine cannot answer that: 210 such workers saturate 8 cores throughout a round, at 2 core-seconds each, so 4,008 need about 450 cores. The wait for the slowest of 24 stages, and a flag's effect on all of them, need all stages.
2. *The same with the fixes of the pipeline.* Does the gain of 240 simulated workers hold with 171 replicas a stage and real sockets, and what do the faults cost? The first run ended before its faults.
3. *The same without waits for repeated passes.* What do flags cost then, in steps and in pay? Three simulated stages of 40 to 68 replicas never waited, so they cannot answer that.

## The scenario, and what it is not

`scenarios/scale/client_4008.toml` has real worker processes with the passes, uploads and memory of `20b`, on a clock that runs 1.5 times faster. Times below are on that clock, where a step should last 107 s.
A middle stage has 960 tiles, up to 160 aggregators, four chunks, `max_staleness = 2` and sketches. Speeds differ by 2.5 times, and uplinks are 20, 40 and 100 Mbps. `benchmarks/time_table/` prints the tables.

| It has | A real run has | So |
|---|---|---|
| Tiles of one row of 64 values | 128 rows of 5,888 | The loss says nothing about `20b`. A round's arithmetic is charged as one job after the commit |
| Nine workers a core, whose rounds start together | A machine each | A round costs a worker 5 core-seconds here, and some of its time is a wait for a core |
| New keys that are audited at 5% | A few new keys at 100%, the rest at 2% | |
| Timeouts in real seconds | | They are 1.5 times as generous |

## The first table: c72b20d6, stopped after three steps

62 virtual machines with 484 cores; measured. The median run-queue wait was 0.096, just under the limit of 0.1. **No checker judged this run.** I stopped it before its faults, because the calm phase had already collapsed,
and because the scenario had a fault of its own: the screen of an update cannot judge a tile of one row, so 1.4% of the screens raised a false alarm, and 8% of the workers were paused. Round trips had doubled before the first pause.

| From 200 to 470 s | Measured | Limit | How the limit is counted |
|---|---|---|---|
| A step | 107 s | 107 s | The configured interval |
| A save | 78 s | 36 s | 270 MB on the median uplink, if it carried nothing else |
| Microbatches that return, a second | **17** | 45 | The slowest stage's reported capacity |
| A round trip: median; 99% | **152; 229 s** | 33 s | The fastest tenth, in the empty pipeline |
| Hops that ended and were dropped | **18%** | 0 | |

| Seconds after the cutoff; medians over the steps | 50% | 90% | Last | Why the last were last |
|---|---|---|---|---|
| The plan arrives | 0.7 | 1.9 | 4.2 | |
| Contribution | 39 | 44 | 59 | No class stands out |
| Aggregation | 44 | 51 | 64 | The busiest tenth of the machines, nearly three times as often as others |
| The result is announced | 57 | 62 | 64 | Waiting for the stage's slowest aggregator |
| Storage proof | 62 | 66 | 74 | Waiting for the publications |
| Replays, and the lab's copy | 70 | 75 | 77 | Waiting for the slowest replay. 14 to 19 honest aggregators were omitted in a step |
| Commit; apply | 78; 78 | 78; 79 | 78; 105 | |

| Workers' time | |
|---|---|
| Computing: passes; updates; audits and screens | 49%; 5%; 4% |
| Waiting: for a microbatch; for the next chunk of one; for the event loop; for the own uplink | 21%; 14%; 3%; 1% |
| Sending, concurrently: hops; contributions and publications; evidence and other replies | 22%; 24%; 13% |
| Disk, concurrently | 0.4% |

**The bottleneck is the pipeline, not the save.** The save fits into its step. Workers wait 39% of the time, while a microbatch queues for 120 s, and a fifth of the work that they do is dropped.
The log grew by about 20 MB a step, mostly checks of contributions, of which the false alarms had raised the number.
