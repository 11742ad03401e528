# The slowest reroutes, failovers and saves

**Problem.** `scenarios/scale/peak_load.toml` has `20b`'s `heartbeat_timeout_s` of 15 s, with steps of only 12 s. Three tails missed their targets. Figures are measured,
and those before a change are from one run on other machines than [the final three](#results-of-040).

| Tail | Cause | Change | Before | After |
|---|---|---|---|---|
| The last microbatch to a frozen replica | Each predecessor found out by sending one, until the supervisor unwired it after 7.5 s | A successor that has been silent for 1.5 s must first answer a query, which is sent when a hop starts | 7.0 s | 4.9 s |
| The same | A report grew old while its hop was queued | The router also queries when it routes | 4.9 s | 0.8 to 1.3 s |
| The save in which the leader crashes | It got the 9.4 s that protect a busy coordinator | That grace needs a live connection | 10.3 s | 4.7 to 6.1 s |
| The first two saves | Each replica opened a TLS connection to each aggregator, all at once | The first aggregators are named at step 0 | 6.5 s; 14 s with less CPU time | At most 3.9 s |

By itself, the last change shortened the first aggregation of two stages of 40 from 3.9 and 5.7 s to 1.0 s, on three shared cores. A flag caused the same handshakes, because it discarded
the optimizer states and so reshuffled the aggregators. They now stay. Neither matters much for `20b`, whose rounds last over a minute.

**Still missed.** The save that a leader's crash interrupts takes 1.9 to 2.9 times the median, since the successor waits for etcd and for 2 s of silence there. A refused connection could end
that wait. I did not use it alone, because two coordinators behind a rejecting firewall would replace each other forever.

## What failed

- **Querying silent successors in every run** cost 14% of the goodput in the simulated `strategies_deep.toml`, whose passes are shorter than a round trip. It now applies only
  above a `heartbeat_timeout_s` of 6 s. Below that, the supervisor unwires a silent replica within about 3 s. Passes in chunks, as in `20b`, route their first segment by the query at the hop's start,
  so their bound also includes that hop's queueing time. The 7.0 s were in that mode, which was not measured again.
- **Running at full capacity.** With the automatic window and only new keys, audits took 42% of the compute, and 270 s had only eight steps. The scenario therefore has a fixed window
  at about 60% of the reported capacity, and a lower rate of audits for new keys.
- **Tighter deadlines for rounds** would shorten the save with frozen aggregators. I left them, because seven honest aggregators had missed the present ones in one run.

## Results of 0.4.0

`scenarios/scale/peak_load.toml` has 11 stages of 120 replicas, with emulated hop times, a fixed window and steps of 12 s. Its leader crashes. Later, 20 of stage 9's
replicas are killed while 20 freeze, and then 100 workers join. These runs had 12 machines with 64 cores, at 5397a2f.

| Seeds 3, 4 and 5 | Goal | Result |
|---|---|---|
| The last microbatch to a failed replica | 3 s | 1.2, 1.2, 1.3 s |
| Stage 9 saves with 105 replicas or more again; the longest gap meanwhile | No stall | After 45, 46, 46 s; 13.1, 12.4, 12.3 s |
| The gap between saves at the leader's crash | Two steps | 16.0, 14.5, 16.1 s |
| The slowest of about 17 saves, over the median | 2 | **2.5**, 1.9, **2.9** |
| The same without the save that the leader's crash interrupted | | 1.3, 1.6, 1.8 |
| Join time, p99 over the median of 8 s | 3 | 1.7, 1.8, 1.8 |

In three simulations of `scenarios/flags_during_saves.toml` at 20ac6d4, where a flag waited for the step in progress, no flag repeated a round. The slowest save took 1.3, 2.1 and 1.4 times the median, against 3.3 to 4.3 times in 0.3.0.

`swarmpipe local --scenario scenarios/trust_chain.toml` runs 7 cheaters among 48 workers, with a total power cut. `trust.toml` has 11 others, and an outage of the referee.
In one run of each, at 851b899 and shortly before it, there was no violation, no honest flag and no dishonest final credit. Their twin `trust_calm.toml` shows the share of compute that
audits, screens and probes take. The goal is 4%. Every worker is on probation at the start. Each row is one run on six cores.

| Commit | Steps | After the first minute | In the whole run |
|---|---|---|---|
| 851b899 | 106 | 4.2% | 9.0% |
| 620a99f, with `duration_s = 2280` | 877 | 3.6% | 4.1% |

In the [simulator](../docs/reference/testbed.md#the-simulator), 3,994 of 4,000 seeds passed at 1032e1f. [The journal](outcome-search.md#the-search-at-1032e1f) has the six failures and their fixes.

`python -m benchmarks.link_cuts --count 300` cuts random links of the lab for good, and leaves a connected majority. All 300 simulated swarms resumed, after a
median of 10 s and at most 44 s without a save. `scenarios/stress/lab_links.toml` adds a slow disk, a wrong clock and a fault during each operator command.
In three runs on 8 cores it had no violation, and its longest gaps between saves were 15, 20 and 20 s.
