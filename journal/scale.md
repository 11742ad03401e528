# From 240 to 4,000 workers

**Problem.** Hold 4,000 workers in 24 stages. All figures are measured; [the last section](#results-of-020) has the
set-up and the final results.

## One machine

240 and 480 `tiny` workers ran on 12 cores. They showed two start-up faults (empty steps that made the first
microbatches stale, and a gradient timeout shorter than a burst of queueing), and a coordinator cost of 0.29 cores for
480 workers. From that I expected five coordinators to need about 0.6 cores each.

1,008 workers on one machine came later, and exposed the timers of [step-timing.md](step-timing.md). Before those changes,
on 28 cores, they saved 8 steps in 150 s, redid 8 rounds and missed 8.9% of pairs. On the final code and 32 quieter cores,
they saved 20 in 180 s, redid none and missed 5.5%.

## The first 4,000-worker run collapsed

1,008 workers on 63 machines trained at once. 4,008 saved five steps, then one in 90 s. The log showed a dozen
elections. The coordinator that held the leader, stage 0 and five more stages was at 100% of a core and missed its
announcements. Its stages all went to the one idle coordinator, which then did the same.

| Cause | Evidence (14 s profiles) | Change |
|---|---|---|
| Reading a batch made about 40 system calls, each releasing the GIL, on several threads | 57% of that coordinator's samples | Shards are memory-mapped: 8% afterwards |
| Planning moves rescanned all rosters for each move, every second | 21% of the leader's event loop | Running totals, and every 2.5 s |
| Full garbage collections, triggered by decoded rosters and records | Appeared as 9-12% in one generator expression in the wiring code | A young-generation threshold of 200,000 |
| A roster went out 10 times a second, because in 167 replicas something always changes | Wiring was 18-25% of each coordinator | The interval grows with the stage; relay swaps are skipped without relayed nodes. Wiring fell to about 1% |
| A busy coordinator looked dead | The elections | One that still sends stage statuses keeps its roles |
| Late starters got no stages | 10 of 24 stages on one coordinator | Stages are spread afresh until the run starts |

These went in together, so the table gives each one's share of the profile, not its own gain in goodput. Together they
took the run from under 50,000 to 739,000 tokens/s. The garbage-collector diagnosis is an inference: the line that the
profiler blamed only allocates tuples. I first took it for slow wiring code.

A thread for announcements was the other way to keep a busy coordinator alive. It would also announce a coordinator
whose event loop had hung, and the simulator could not run it.

## After that

- **Stage weights.** Stage 0's coordinator used 0.83 cores against 0.51-0.62 for the others. The first stage now counts
  as 2.5 stages, and replicas ask for leases less often. Means were then 0.51 to 0.72 cores.
- **Draining before a move.** A moved replica dropped the microbatches that it held, and one calm run made 245 moves.
  Movers are now unwired for three steps first.
- **Refusals.** A calm run lost 7,353 microbatches as "no successor", in bursts during the first minute. The probable
  cause: the smoothed interval was still short, so replicas reached their bound on unsaved updates and refused, and six
  refusals ended a microbatch. Refusals no longer count as attempts, updates become rarer while a save is late, and a
  large window grows by at most 8 a round trip, or a fifth. The next calm run lost 4 such microbatches, and its first
  minute rose from 358,000 to 502,000 tokens/s. But its steady goodput was 646,000 against 739,000, and hops refused as
  stale rose from 9,159 to 77,066. A 240-worker run fell even more, on other machines, so machine speed may explain the
  goodput. For the stale hops I suspect that a rarer update can skip the one just before a cut. Neither was isolated.

## The second full run

| | First run, f57862f | Second run, d6da512 |
|---|---|---|
| Steps; goodput, tokens/s | 108; 623,000 | 126; 575,000 |
| Final held-out loss; largest rise between evaluations | 1.20; about 0.5 | 1.10; 0.07 |
| Round trip p50 / p99, s | 7.4 / 11.0 | 6.2 / 9.1 |
| Longest gap between saves | 20.7 s | 16.2 s |
| Honest hops unpaid; missing pairs | 6.0%; 4.4% | 4.8%; 3.8% |
| Fewest replicas of stage 9 before the partition | About 120 | 77 |
| `status` | 1.4-1.8 s | 0.53 s |

The runs had different machines, and many changes lie between them, so no row is one change's gain.

- **The first run did not test stage 9.** The leader sent the churn's arrivals to the weakest stage, as it should, so the
  stage never shrank. Before `rebalance_after_s`, the testbed now gives arrivals random stages.
- **The loss** oscillated because the outer step overshoots under delay ([deep-pipelines.md](deep-pipelines.md)).
- **Goodput fell** because these machines are short of CPU and not of bandwidth: entropy coding costs CPU, and
  writing evidence ahead raised the updates' share of compute from 3% to 8%.
- **Machine noise.** One 240-worker run against one of 4,008 gave 86% of the goodput per worker, and another pair 113%.
  Three small runs on a subset of the large run's machines gave 96%, 95% and 83%.
- **`status`** had been timed without cached bytecode. With it, and with fewer imports, it takes a third of the time.

### A wrong guess: stale hops

Keeping the update before each cut ([step-timing.md](step-timing.md)) fixed a real fault, but not this symptom. The calm
run refused 201,443 hops as stale, against 77,066 before. Step 4 alone had 71,514, and steps 24-25, 35 and 45 had 70,644.
Those came three or four steps after a gap of 13 to 19 s. A stale update held 17 hops on average, about three times
the usual number, so the updates that grow during a late save remain suspect. A second candidate: the margin before a cut
does not include the time to close an update, which writing evidence has lengthened. Neither was isolated.

### Why waves of cheaters miss the target

30 cheaters lie on 16% of the paths. An update holds about 8 hops, so about three quarters of all unsaved updates depend on
one of them, and promise 4 discards those. That is at least one step of the eight in a minute. These options were
calculated from the first run's steps, and not built:

| Option | Effect on the wave's minute | Why not |
|---|---|---|
| Announce suspects, so that their microbatches in flight reach no accumulator | About 5 points | One more broadcast to 4,000 workers for each suspect, and a false accusation would cost work |
| Twice as many updates a step | Half of the updates are lost, not three quarters | Doubles the updates' 8% of compute in every minute, and the coordinators' load |
| Recompute the clean hops of a discarded update | Little where CPU is the limit | It costs most of a new hop. It would pay where upload is the limit |
| Subtract the tainted hops | | An update is quantized, so a remainder would stay in it |

## Open

- **More replicas do not lower the loss of `tiny`.** At about 240 s, 240 workers had 1.83 after 9M tokens, and 4,008 had
  2.05 after 136M, on schedules of 240 s and 360 s. `tiny` is limited by its number of steps, so these runs measure the
  system and say nothing about how a 20B model uses such batches.
- **Each coordinator is one Python thread.** It peaked at 0.99 cores. [Supervisor hosts](supervisor-hosts.md) have since
  carried [10,000 workers](ten-thousand-workers.md).
- **Honest nodes became suspects** in eight stages at once in the calm run, and that step took 18.8 s. None was flagged,
  and the cause is not known.

## Results of 0.2.0

Figures are **measured** at commit d6da512 unless labelled otherwise, from one run each. Every worker runs the production
code with audits, signatures and TLS, on a shaped link of 40 Mbps and 50-200 ms.

### Method

`tiny` in 24 stages, with K = 2. Workers share 2-core virtual machines, about 17 to a machine, and each machine is one
host. Five coordinators with etcd have 4 cores each, and the referee has 8. [The testbed](../docs/reference/testbed.md#several-machines)
starts the run; `python benchmarks/scale_summary.py merged/report.json` prints these figures.

**The workers' machines are starved of CPU.** A worker gets 0.07 cores, CPU pressure is 0.65, and the virtual network
uses the same cores. Goodput is therefore about a tenth of what the links allow, and machines differ in speed by up to a
factor of two. These runs test coordination at scale, not a volunteer's speed.

### Calm runs

Scenarios are in `scenarios/scale/`. Steady goodput covers 60 to 240 s. The three 240-worker runs were simultaneous, on
42 of the machines that then ran 4,008 workers.

| Workers | Machines | Steady goodput, tokens/s | For each worker | Round trip p50 / p99, s | Save p50 / p99, s | Missing pairs |
|---|---|---|---|---|---|---|
| 240 | 14 | 37,900 | 158 | 6.0 / 10.6 | 1.6 / 7.2 | 1.3% |
| 240 | 14 | 38,300 | 159 | 6.1 / 9.1 | 1.5 / 7.1 | 0.6% |
| 240 | 14 | 43,800 | 182 | 5.9 / 8.9 | 1.6 / 6.9 | 1.0% |
| 1,008, commit f35ae42 | 63 | 195,500 | 194 | 7.4 / 10.5 | 3.1 / 10.7 | 0.6% |
| 4,008 | 238 | 606,400 | 151 | 6.1 / 8.8 | 4.5 / 18.1 | 3.9% |

At 4,008 workers, goodput is 91% of the 240-worker mean for each worker, and 89% for each core. About three points of the
loss are hops that are refused as stale. The 1,008-worker commit had no entropy coding and wrote less evidence, so it spent
less CPU on a hop.

When 500 workers arrive within a minute, that minute runs at 107% of the steady goodput and the next at 96%. A joiner
completes its first hop after 6.5 s (p50) and 10.1 s (p99). No run had a violation, a crash or a flag.

**On one machine** with 32 cores, `swarmpipe local` ran the 1,008-worker scenario for 180 s at 38 MiB a worker. It saved
20 steps, at 75,900 tokens/s in the second minute, with 5.5% of pairs missing and a CPU pressure of 0.79.

### `scenarios/full_scale.toml`

4,000 workers on 238 machines for 1,000 s: 120 cheaters, 15% churn an hour, 40 kills in stage 9, a leader restart and a
partition of 30% of the hosts with two coordinators.

| Figure | Result |
|---|---|
| Promise violations, honest nodes flagged, crashes | 0, 0, 0. The checker reads the whole log and a sample of the workers' events |
| Cheaters flagged | 120 of 120, within 26 s of their first dishonest operation; none earned final credit for one |
| Saved steps, goodput | 126; 575,000 tokens/s |
| Held-out loss | 5.73 to 1.10. It falls every minute, but 12 of 73 evaluations are above the one before, by at most 0.07 |
| Gap between saves | 7.6 s median; 16.2 s at most, during a wave of cheaters; 14.7 s across the leader's restart |
| Microbatch round trip, p50 / p99 | 6.2 / 9.1 s |
| Save time, p50 / p99 | 4.2 / 10.6 s |
| Join time, p50 / p90 / p99 | 7.0 / 10.2 / 60 s |
| Traffic leaves a killed worker | Within 0.65 s for all 40 of stage 9. Of 42 others, two took 5.7 and 6.6 s during the partition, and the rest at most 1.3 s |
| Useful again after the partition, p90 | 13.1 s |
| Audit compute; honest hops unpaid; missing pairs | 2.8%; 4.8%; 3.8% |
| A coordinator with its etcd member | 0.5 to 0.8 of 4 cores on average. The coordinator's one thread peaks at 0.99 |
| A coordinator's memory | 342-391 MiB at 500 s and 355-392 MiB at the end, the restarted one aside; etcd 74-92 and 87-99 MiB |
| `swarmpipe status` on a coordinator's machine | 0.53 s median and 1.01 s at most, in 50 calls |
| A worker | 55 MiB and 68 file descriptors on average |

| Minute from | Event | Replicas of stage 9 at its end | Goodput, tokens/s | Held-out loss at its end |
|---|---|---|---|---|
| 0 s | Start; 50 cheaters | 117 | 399,000 | 3.09 |
| 60 s | Kills in stage 9 begin | 115 | 592,000 | 2.51 |
| 120 s | 30 cheaters | 110 | 558,000 | 2.28 |
| 180 s | 10 colluders | 106 | 563,000 | 2.08 |
| 240 s | | 102 | 642,000 | 1.90 |
| 300 s | 30 cheaters | 98 | 458,000 | 1.76 |
| 360 s | | 94 | 634,000 | 1.65 |
| 420 s | The leader restarts | 90 | 625,000 | 1.52 |
| 480 s | | 86 | 672,000 | 1.48 |
| 540 s | | 82 | 638,000 | 1.40 |
| 600 s | | 78 | 642,000 | 1.34 |
| 660 s | Rebalancing begins | 77 | 619,000 | 1.28 |
| 720 s | | 157 | 661,000 | 1.23 |
| 780 s | | 157 | 600,000 | 1.18 |
| 840 s | Partition | 116 | 364,000 | 1.13 |
| 900 s | | 158 | 527,000 | 1.11 |

**While stage 9 shrinks.** Take the survivors' capacity as the calm goodput times their share of 120. Every 60 s window
reaches 90% of it, except those around the two waves of 30 cheaters, which reach 86%: a flag discards every unsaved update
that depends on the node. The survivors inherit CPU time on shared machines, so goodput stays at the calm level with 77
of them. [Another scenario](failure-detection.md#results-of-020) measures a stage that is a real bottleneck.

**Rebalancing** takes 80 s. The 22 middle stages then have 157 to 166 replicas, and goodput is 98% of the calm run's. The
first and last have 136 and 131, because the leader balances capacity and their hops cost less. The largest reported
capacity is 13-14% above the smallest; on these machines that figure moves between 7 and 17% in the calm run.

`merge` took 93 s on 8 cores for the run's 244 bundles.
