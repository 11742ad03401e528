# 10,000 workers

**Problem.** Run 10,000 real workers with every kind of fault, and compare their goodput with that of 240. The plan was
1,000 machines. The run of 0.3.0, which the first sections describe, had 34 machines with 234 cores. [That of 0.4.0](#the-run-of-040) had 331. Figures are measured unless labelled
otherwise, and the machines' speeds differ by up to a factor of two.

## Fitting the run to the budget

A worker takes 30 MiB, so memory needed only 75 cores. CPU time was the limit: starting machines and copying the software
took 4 minutes, which left 680 s on 208 cores, or 0.02 cores for each worker. `[emulation]` gives each hop a fixed duration that
is mostly sleep, so goodput does not follow a machine's speed, as it would with `slowdown`. The emulated model is `tiny` itself: with
`20b`, each of a stage's seven aggregators would be charged for 60 times a real one's upload.

| Rehearsal: 1,008 workers on 16 cores | A worker's cores | Result |
|---|---|---|
| A hop of 1 s, the automatic window, 4 updates a step, half the cheaters from the start | 0.007 to 0.013, where 0.013 saturates a machine | Round trips of 60 s, and 3 steps in 200 s. Each redone round saturated the machines again. Stopped |
| A hop of 0.7 s, a window of 6, 2 updates a step, cheaters after a calm start | 0.004, and 0.011 during a round | 25 steps in 720 s, no violation. Stage 9 was refilled after 7 steps |

I had expected hops to be the cost. But all workers of a machine start their round at the same instant, and about 90 ms for each then
queues on 4 cores. A longer hop does not shorten that burst; only idle cores do. The full run therefore had 48 workers a core instead of 63.

**What this set-up cannot show.** The window, not the capacity, limits goodput, so audits and repeated passes cost none of it,
and neither does a stage's loss of a third. The launcher starts 400 workers a second; 10,000 at the same instant were not tried.
[supervisor-hosts.md](supervisor-hosts.md) lists the faults that the rehearsals found.

## The run

`scenarios/scale/faults_10000.toml` at commit 83a8154: 24 stages of 417, five coordinators, twelve supervisor hosts and three referees.
Its 500 cheaters have all 56 strategies. `faults_240.toml` and `faults_240_calm.toml` ran at the same time on the same machines.
The five coordinators' bundles were 38 MB each, so `merge` ran beside them, in 24 s on 4 cores.

| | 10,008 with faults | 240 with faults | 240, calm |
|---|---|---|---|
| Violations, honest nodes flagged, dishonest credit | 0, 0, 0 | 1 (below), 0, 0 | 0, 0, 0 |
| **Tokens/s for each worker, 70 to 190 s, before the cheaters** | **1.59** | 1.54 | 1.66 |
| **The same, 0 to 656 s** | **1.11** | 1.34 | 1.73 |
| Saved steps; final held-out loss | 14; 2.159 | 33; 2.052 | 33; 1.986 |
| Round trip p50 / p99, s | 18.8 / 29.2 | 17.2 / 24.1 | 17.0 / 22.7 |
| Save p50 / p99, s | 18.3 / 107 | 1.4 / 12.5 | 1.3 / 11.5 |
| Join p50 / p99, s | 14.4 / 43.7 | 6.5 / 18.4, of 4 | |
| Honest hops unpaid; missing pairs | 8.1%; 2.5% | 9.5%; 2.8% | 0.5%; 0.1% |
| Optimizer states lost | 4 | 0 | 0 |
| Median run-queue wait of a worker; p90 | 0.03; 0.35 | 0.02; 0.19 | 0.02; 0.19 |

**Without cheaters, each of 10,008 workers has 95% of the calm 240's goodput. Over the whole run it has 83% of what 240 have under
the same faults, and the target was 90%.** It is 64% of the calm run's.

| Time | Event | Result |
|---|---|---|
| 70 to 190 s | Churn | A step every 20 s, with saves of 8 to 11 s |
| 131 s | The leader crashes | A successor within 2 s. No stage moved, and that step took 20 s like the others |
| 190 s | 250 cheaters start | The next save took 111 s, with 77 flags |
| 260 to 290 s | Stage 9 loses a third | Traffic left a killed worker within 2.3 s (p99 of all 209 kills). The maximum was 50 s, probably of a kill inside the partition. **No replica was moved to stage 9** (below); arrivals brought it from 277 to 320 |
| 350 s | A supervisor host crashes | Its two stages moved. That step took 49 s, with 7 flags |
| 400 s | 250 more cheaters | Steps of 70, 111 and 81 s |
| 530 to 580 s | A quarter of the hosts and two coordinators are cut off | The majority saved a step. The others worked again after 18 s (p50) and 48 s (p99) |

No coordinator or host used more than 0.85 cores or 561 MiB; their means were 0.20 to 0.44 cores. A third of a coordinator's time
was the testbed's status requests, which are now cheaper. From 100 to 190 s a worker used 0.0095 cores, against 0.0102 among 240.

177 cheaters were flagged, among them all those of 15 strategies that falsify work. Most strategies against the protocol earn a penalty and not a flag. The second
group had only three steps, and some that falsify work were still unflagged, such as 4 of 9 `under_tolerance` and 1 of 9 `scaled_activation`. The only crash was of a `mutate_messages` cheater, in the testbed's own code.

**The violation at 240.** A `duplicate_forward` cheater went unpenalized for 15 steps. In the large run that strategy earned 15 penalties.
It was in stage 9, and forks are attributed from the claims at the last stage. In 14 further stages of 10 replicas most copies probably meet again, so too few forks arrive. That was not verified.

## Why the targets were missed

**A flag restarts the round of every stage.** Any node is on some path of every stage's round, so 177 flags caused 638 restarts. Flags are
batched with a gap that doubles from a sixteenth of a step, and here a round, with its salvage and its disputes, needed 20 s or more. Each
step therefore had about five attempts. At 240 workers the same share of cheaters is 5 flags in all, and a round takes 1.4 s. 131,000 hops were refused for
depending on a flagged node, against 18,000 as stale. What counts is flags for each round's duration, and this scenario packs a whole run's cheaters into 25 step intervals.

| Option | Expected effect | Why not |
|---|---|---|
| Start the gap at the duration of the last save | About two attempts a step | More steps would include work that depends on a node already found dishonest, and no budget remained to measure either effect |
| Repair a round by subtracting the tainted contributions | No restart | Nearly every contribution is tainted when 2.5% of the nodes cheat |

**Live processes lost their roles.** Within seconds of two commits, hosts and coordinators fell silent for more than 2.5 s,
and once the leader was replaced. That caused six needless moves of a stage, after each of which 417 workers register again. Replaying a step takes 0.2 to 0.4 s on a
fast core, and the last stage's check for forks took longer and grew with each step; each machine ran five such processes on four cores. The stall was not
isolated. That check now sums only the edges of forking nodes, and a process is dropped after 0.625 of `heartbeat_timeout_s`, which is 9.4 s here and for `20b`. A leader's crash then takes that long to notice. Neither change has run at this size.

**Each change of leader discarded the planned moves.** A plan drains for three steps and lived only in the leader's memory. Plans of 68, 43 and 155
moves were lost to the crash, the needless change and the partition. The entry that starts a drain now holds the plan; that has not run at this size either.

## The run of 0.4.0

`scenarios/scale/faults_10000.toml` has real `tiny` workers with emulated hop times and a fixed window, 5% cheaters of every strategy, churn, a leader crash, the loss of a third of
stage 9, and a partition. It ran once, at 0079c87, on 331 machines instead of 1,000. It was cut to 240 s, with the partition at 180 s.
`faults_240.toml` ran for 360 s, with ten workers on each core instead of fifteen. `benchmarks/scale_summary.py` prints the figures.

| Workers | 10,008 | 240 | Ratio (goal: 90%) |
|---|---|---|---|
| Tokens/s a worker, from 41 to 169 s, where both have the same faults | 1.75 | 1.86 | 94% |
| From 0 to 169 s | 1.47 | 1.69 | **87%** |
| Over the whole run, whose lengths differ | 1.19 | 1.48 | **81%** |
| Save p50 / maximum, s | 8.5 / 24 | 1.6 / 20 | |
| Honest hops unpaid | 8.9% | 7.0% | |
| Violations; honest flags | **2**; 0 | 0; 0 | |

In both violations, an `unknown_path_node` cheater did damage in seven or more steps without a penalty. The five promises held, and no dishonest credit became final.

That run had the launcher's `WORKER_STARTS_PER_S` set to 70; its default of 400 is not measured at this size with the present admission.
On one machine, a coordinator with a quarter of a core admitted a burst of 720 workers in 70 and 151 s.

At most 500 machines were available. No rehearsal had a violation or an honest flag.

| Rehearsal, one run each | Result |
|---|---|
| 1,008 workers with every strategy, simulated | 11 steps in 180 s |
| 1,008 workers on 55 machines | 1.41 tokens/s a worker, with a window of 6; 30 MiB and about 0.012 cores each |
| Three stages of 417, at the full rate of microbatches | Supervisors used 0.23 to 0.38 cores |
| A mean delay of 1 s for the first packet between two nodes, simulated | 1.5% less goodput. In the real run, a probe of random machines took 0.06 s at p99, and at most 0.4 s |

**The first attempt, on 500 machines, never reached step 0.** I had rehearsed the load on a stage, but not 10,000 admissions. At 400 starts a second, the coordinators were saturated, and three of their
machines lost over half of their CPU time to other tenants. Requests timed out after 8 s and were repeated. About 4,400 workers had registered when the others gave up after 120 s. 0.3.0 had
managed that rate on 34 machines, so this is probably a regression. It is not fixed. At 70 a second, the leader still used a whole core, and its profile had three costs that grow with the swarm:

| Function | Share of the samples |
|---|---|
| `count_hosts`, mostly from the check whether the run can start, ten times a second | 21% |
| `_count_sockets`, for each new connection | 15% |
| `SubflowDialer.accept_subflow`, for each new connection | 10% |

**The second attempt** had 323 two-core machines for the workers, and saved 12 steps.

| Event | Result |
|---|---|
| The leader crashes at 60 s | No gap above 18 s, where the median was 17 s |
| Cheaters start at 75 and 165 s | 153 of 500 were flagged. One `mutate_messages` cheater crashed |
| 138 replicas of stage 9 are killed from 120 s | Traffic left within 1 s. The leader moved 98 replicas there after the step at 156 s, but the partition began before they were all in a saved step |
| A quarter of the hosts and two coordinators are cut off from 180 to 220 s | A gap of 38 s. In the remaining 20 s, 731 of 2,388 workers completed a hop again, so the run does not show a full recovery |

Each coordinator peaked at a whole core, and averaged 0.5 to 0.6. The first step had no token that every stage saved, which explains much of the difference between 87% and 94%.

**The violations are not diagnosed.** Two of the three `unknown_path_node` cheaters that started at 75 s falsified 41 and 48 receipts without a penalty. By reading, a path with one more node
could name a substitute, so the receipt proves nothing, and only the statistics of lost microbatches remain. The twin for the same machines failed to start, because they lacked etcd, so the table
compares with an earlier run on one-core machines.

## What more volunteers buy

**Emulated** with `benchmarks/convergence` at commit 9077f52, one seed (`volunteer_results.jsonl`): English text, 0.66M parameters in two stages, and 16
hops of 32 tokens for each replica and step. The replica counts are those of 240, 1,000 and 4,000 workers in 24 stages. Each run decays its rate over its own length.
The short microbatches put this model's critical batch between the larger two swarms' steps; a larger model was not affordable.

| Replicas | Tokens a step | Held-out loss, by steps | Steps to 3.15 | Speed-up | Time at 20 s a step (projected) |
|---|---|---|---|---|---|
| 10 | 5,120 | 100: 3.799; 300: 3.423; 900: 3.232; 1,800: 3.148 | 1,770 | 1 | 9.8 h |
| 42 | 21,504 | 100: 3.457; 200: 3.233; 400: 3.089 | 300 | 5.9 | 1.7 h |
| 167 | 85,504 | 50: 3.606; 100: 3.288; 200: 3.087 | 160 | 11 | 0.9 h |

Steps are interpolated in their logarithm. To 3.23 the speed-ups are 4.5 and 7.4. More than 4.2 at 42 replicas means that the default rates suit 10 replicas
less well. The step interval was 20 s at both 240 and 10,008 workers in the run above, which is its configured minimum.

**The limit is the number of steps, not the system.** More workers enlarge a step and never shorten it, so beyond the critical batch they buy little: four
times the workers gave 1.6 to 1.9 times the speed. `tiny` is far beyond it: after 190 s, its held-out loss was 2.61 with 10,008 workers and 2.63 with 240.

**Longer runs, below the critical batch.** Most runs above are too short to rank. These are emulated at ac6d9bb with one seed: four blocks of width 64 in two stages, `20b`'s formats
for updates, exact links, no faults, and two hops of 64 tokens for each replica and step.

| Replicas | Tokens a step | Held-out loss, by steps | Steps to 3.11 | Its tokens | Speed-up |
|---|---|---|---|---|---|
| 10 | 1,280 | 5,000: 3.245; 10,000: 3.143; 18,000: 3.105 | 16,600 | 21M | 1 |
| 42 | 5,376 | 2,000: 3.155; 3,500: 3.093 | 3,000 | 16M | 5.5 |
| 167 | 21,376 | 500: 3.192; 1,000: 3.072 | 800 | 17M | 21 |

167 replicas use tokens about as well as 42, so averaging over many replicas is not the limit. The last row interpolates from a run of 500 steps, but its run of 1,000 alone
shows a speed-up above 18. The rates were not tuned for any row.

**Projected** for `20b`, with `swarmpipe plan --model 20b --vocabulary-size 49152 --gflops 2400 --replicas N` at 5397a2f, and tokens in proportion to
1 + tokens a step / critical batch. A step lasts 2.7 to 2.8 minutes at every size. Both critical batches are extrapolations, from [the default rule](window.md#the-critical-batch) and [an earlier estimate](operating-point.md).

| Workers | Tokens/s | Tokens a step | Speed-up with a critical batch of 7.5M | Of 18M |
|---|---|---|---|---|
| 240 | 3,398 | 0.56M | 1 | 1 |
| 1,008 | 14,218 | 2.4M | 3.4 | 3.8 |
| 4,008 | 57,292 | 9.2M | 8.2 | 12 |
| 10,008 | 142,841 | 23M | 11 | 19 |
