# From 240 to 4,000 workers

**Problem.** Hold 4,000 workers in 24 stages. All figures are measured; [docs/scaling.md](../docs/scaling.md) has the
set-up and the final results.

## One machine

240 and 480 `tiny` workers ran on 12 cores. They showed two start-up faults (empty steps that made the first
microbatches stale, and a gradient timeout shorter than a burst of queueing), and a coordinator cost of 0.29 cores for
480 workers. From that I expected five coordinators to need about 0.6 cores each. 1,000 workers were never run on one
machine.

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

## Open

- **Held-out loss oscillates** from step to step at 24 stages, by about 0.1 and once by 0.5. It dips after most long gaps
  between saves, when the gradients are freshest, which points to a learning rate that is too high for a delay of one
  whole step. No lower rate was tried at this size.
- **More replicas did not lower the loss.** At about 200 s, 240 workers had 2.02 after 10M tokens and 4,008 had 2.22
  after 130M, on schedules of 240 s and 360 s. `tiny` is limited by its number of steps, so these runs measure the
  system and say nothing about how a 20B model uses such batches.
- **A flag is expensive at this size.** An update depends on some 200 nodes, so a wave of 30 cheaters taints most of a
  step, and the wave's minute ran at 65-80% of calm goodput.
- **Each coordinator is one Python thread.** It peaked at 0.99 cores. 10,000 real workers would need several
  supervisor processes on each machine.
- **The referee sheds rechecks of auditors.** About 3,300 a coordinator were refused as "busy" in the first 90 s, when
  all 4,000 auditors were new. Disputes were not delayed: every cheater was flagged within 24 s.
