# From 240 to 4,000 workers

**Problem.** Hold 4,000 workers in 24 stages. All figures are measured; [docs/scaling.md](../docs/scaling.md) has the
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
- **Each coordinator is one Python thread.** It peaked at 0.99 cores. 10,000 real workers would need several
  supervisor processes on each machine.
- **Honest nodes became suspects** in eight stages at once in the calm run, and that step took 18.8 s. None was flagged,
  and the cause is not known.
