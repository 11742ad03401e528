# The slowest reroutes, failovers and saves

**Problem.** `scenarios/scale/peak_load.toml` has `20b`'s `heartbeat_timeout_s` of 15 s, with steps of only 12 s. Three tails missed their targets. Figures are measured,
and those before a change are from one run on other machines than [the final three](../docs/benchmarks.md#faults).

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
