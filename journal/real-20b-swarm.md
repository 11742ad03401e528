# The first swarm at full width

**Problem.** No swarm of `20b`-width stages had ever run. Four runs on 15 machines (4 virtual cores and 16 GiB a worker,
40 Mbps) found faults that the emulation had not, because it scales transfer times but not byte limits, memory or the referee's work.

## Run 1: two blocks in the middle stage, default bits

It saved 8 steps in 1,100 s, and the training loss fell from 11.0 to 7.5 before its cheater began. Then it saved nothing for 200 s,
with 7 of 13 workers working, and I stopped it. Only the launchers' logs and memory samples cover that stall. They show that its steps already took 120 to 170 s, that the scenario killed a
middle-stage worker during that round while the joiner still lacked its weights, and that the stage's other three held up to 15.8 of their 17.2 GB. So it was probably one slow
round that needed every replica, and no deadlock.

- **Fetches starved.** `URGENT_FETCH` was strictly below `AVERAGING`, which filled the uplinks most of the time. The referee's and the
  joiner's downloads of updates timed out, screens took 40 to 120 s, and the referee fell so far behind that it judged
  nothing. The cheater was never flagged. `URGENT_FETCH` now gets a share, as `BULK` does, and the median screen takes 7 s.
- **Optional backups took 40 to 50% of all uploads,** and audits and joins 11%. They now have the lowest priority.
- **Rebalancing** moved a worker at step 5. It never finished its download.
- **Memory** reached 14.2 GB; see [step-costs.md](step-costs.md).

## Run 2: `scenarios/real_20b.toml`

The fix above caused the next fault. With four replicas a worker backs up 265 MB or more to one peer. Those frames now never left,
and filled the connection's 128 MB send queue. Replies to audits were then refused, and a verifier reads a refusal as
withheld evidence, for which the referee takes an honest worker's credit. I inferred this from the code, since a verdict does not keep the refusal's reason.

- `IDLE` frames are dropped once 32 MB are queued.
- A full queue counts as no answer. A cheater gains nothing, since it could also stay silent.

I restarted every worker and the referee with this change at 500 s. Before it, more than 20 checks had reported withheld data. Of the 363 that
began after it, none did.

It saved 12 steps in 1,320 s, and 34% of honest work was unpaid. The logs show the causes of most of that and of its timeouts:

- **The restart of every worker** lost all unsaved work while about 30 microbatches were in flight, and the next step was saved with the work of one stage only.
  The same shape under `[emulation]`, with a flag but no restart, left 10.6% unpaid.
- **A third of the spot checks timed out.** A holder's replies share one queue, and each audit kept up to 32 MB in it, so each of a tile check's round
  trips waited behind them. A large stage's task now has about 2 MB open, which also makes cancelling it at the holder unnecessary.
- **One step took 173 s without a fault.** One replica was serving checks throughout, at a third of its uplink. That fits the share that bulk replies then took from averaging; see [save-time.md](save-time.md).

## Run 3: stopped after 9 minutes

Steps took 50 s, but the referee reached 16.6 GB after two minutes and never answered again: each task copied every step that it opened, at 2.8 GB each.
Referees and auditors now keep a reader of the mapped snapshot, which outlasts later steps, and the peak is 12.5 GB. Also, 12 of 23 audits
ran out their three steps, since their 200 MB get what training leaves of an uplink. Their timeout now grows with the stage, and tile checks no longer wait for the referee's one large slot.

## Run 4: 20 steps

It saved 20 steps in 1,320 s, at 485 tokens/s, and the held-out loss fell from 10.99 to 5.74. There was no violation, and 7.4% of honest work was unpaid. Nothing was changed or restarted during it. Of 3,853 verdicts, 2 were timeouts of a download, and 29 were deferred or unreported. Another 448 tile checks named a
contributor that had been killed or flagged, and 95 came after a contributor had released its updates; neither costs anyone anything.

- **Goodput was 63% of `plan`'s.** The four virtual cores were 85 to 91% busy, and a worker's threads waited 1.5 s a second for one. Passes, on four polling threads, account for
  under half of that load. Averaging, tile checks, TLS and the machines' network tunnels share the rest, which I did not separate, and `plan` has no such contention.
- **Honest aggregators missed their deadline six times,** and lost that duty. The others then did twice the work, and a save grew from 40 to 73 s. See [saturated-rounds.md](saturated-rounds.md).
- **End stages reached 14.6 GB.** Newcomers have a quarter of their tiles checked, the checks fell behind, and every saved update kept all tiles with an open check.
  Four replicas also hold 1.4 GB or more of optimizer states each. Both now count against the heap budget; that was not run at this size again.
- **29 passes were interrupted** when a local update and a step loaded weights one after the other. The update now leaves the load to the step, which took a
  small swarm from 6 such passes to none.
- **The flag took 177 s.** The cheater's first screen covered an earlier, honest hop, and the referee needed 87 s for the dispute.

## What remains

- Middle stages ran with one block, four replicas and a quarter of the newcomers' audit rate. At the full rate, a newcomer's audits would need more than its uplink (projected).
- An audit's replay holds the compute thread for up to 20 s, which times out the segments that a successor waits for. They are sent again.
- The displayed training loss is the last stage's claim. In run 2 the cheater moved it from 6.9 to 4.1 until its flag.

## Where the cores' time went

**Problem.** Run 4 reached 63% of `plan`'s goodput, and nothing recorded why.

I ran 0.3.0 on `scenarios/real_20b_steady.toml`, which has two blocks in the middle stage and the preset's audit rates, and sampled that stage's cores with `perf`. The right column is
the same stage at 2618baa, from the workers' own [accounting](../docs/design/large-stages.md#where-the-time-goes) between the first save and the last. The methods differ: the accounting's categories include their page faults and waits.

| 0.3.0, by `perf` | % | 2618baa, by `core_s` | % |
|---|---|---|---|
| int8 products, with recomputation and audits | 38 | `products` | 50.8 |
| Idle | 13.6 | `audit` | 16.8 |
| The kernel's scheduler, mostly polling threads | 7 | `other_kernels` | 7.9 |
| Quantizers | 6.2 | `update` | 7.4 |
| Zeroing fresh pages | 6 | `attention` | 5.8 |
| The C library | 4.5 | `averaging`, `saving` | 3.5 |
| Muon's float32 products | 2.4 | `network` | 3.1 |
| Python | 2.1 | `recomputation`; `codecs`; idle | 2.4; 1.3; 0.9 |

In 660 s, a middle worker of 0.3.0 used 218 s of its compute thread for passes and 134 s for audits, and 169 s of CPU time for averaging, saving and local updates. `plan` had missed three things:

- **Every worker of a short run is a newcomer.** `plan` assumed the 2% floor, while audits took a third of the compute thread. An audit of 0.3.0 also loaded weights twice for each pass, and cost 11 s a hop on eight cores; it now costs 4.2.
- **Four replicas each run a quarter of the outer optimizer,** where `plan` had assumed the share of one in 167.
- **Page faults and polling threads** took an eighth of the four cores, which passes share with averaging and the network.

`plan` now models the first two. Run 4 had a quarter of this audit rate and one block, so its shares differ, and I did not profile that scenario again.

On Zen 5, 0.3.0 had 381 and 444 tokens/s from step 1, fd93b8f 671, 2618baa 786 and e61a89e 799. Their losses were 7.69, 7.41, 7.24, 6.12 (at step 4) and 8.09. An earlier run of 0.3.0, on other machines, gave 399 tokens/s. The runs at fd93b8f and 2618baa set `local_steps = 2`, which the preset adopted afterwards.
The referee joined each run after the first up to two minutes late, because its machine was still verifying the previous one. At fd93b8f, one honest replica lost the duty of aggregating for ten steps.

### `plan` was then too low

With the workers' mean of 1,316 GFLOP/s from `doctor`, `plan` projects 374 tokens/s for the run at e61a89e, which had 799. I did not fit it to this one run.

| A middle replica's upload | `plan` | Measured |
|---|---|---|
| Steps and audits, Mbps | 33.3 | 33.4: 13.4 for audits, 11.9 for backups of optimizer states, and 7.9 for averaging |
| Hops, Mbps | 3.0 | 3.2 |
| MB a hop | 8.2 | 4.1 |

The uplinks are therefore nearly full too, and the error is the size of a hop: the tensors of an untrained model compress far better than `plan` assumes. With faster uplinks it projects 497, so its compute model is also 38% too low here.
I did not find that cause. It may overestimate the audits that finish within so short a run, and it takes the cost of a load from eight threads that mostly wait for each other.

### The delay of an audit

The size of a hop was the wrong explanation. `plan` charged every audit that a newcomer's updates are sampled for, 52% of them in 660 s. But the middle stage's verdicts came 160 to 480 s
after their updates, so only the first two of a replica's eight were replayed within the run. `plan` now counts the updates that close early enough for their download and one step's wait for memory.
That alone raised its projection for e61a89e from 374 to 544 tokens/s, and the [shorter pauses](step-pauses.md) to 586. A long run is not affected.

The rate of 799 was too high as well: [step 1 lacked half of its tokens](step-pauses.md#the-first-cutoff) in a00c50b, and probably there, which inflates a rate that starts at step 1.

For [the three later runs](#three-stages-of-040), `plan` projects 402 tokens/s. I changed the model after the first and before the other two. Their tokens over the 480 s up to the third cutoff are 469, 449 and 457 a second, so
it is still 10 to 14% low. The referee replays some of the audits, which `plan` charges to the workers. `doctor` gave between 410 and 1,410 GFLOP/s on these machines, and changed by up to a factor of two on one of them.

## Three alternations

Each run showed a fault, which the next commit fixes. The changes were not run one at a time, but each has its own symptom.

| Symptom | Cause | Before | After |
|---|---|---|---|
| The middle stage omitted a part of nearly every contribution | An aggregator projected its deadline from the pace of all inputs. Its own are a quarter of them and cross no link, so the deadline fell at about 0.93 of the transfer | 7% and 5% omitted | None |
| Recomputation in the middle stage | An audit evicted every trace, and a newcomer audits for much of the time. It now leaves room for three, which costs 7 GB of writes a day at the usual audit rate | 4.0% and 7.6% of the cores | 1.1% |
| A high loss at step 3 | The schedule's warm-up multiplied that of a new optimizer state, so the first steps had 1/9 and 4/9 of the rate | 8.38 | 7.93 |

Omissions count toward an aggregator's suspension, so the first row is the likely cause of the one at fd93b8f, whose logs are gone. The last stage still omitted 3% of its contributions.
The pace counted tiles, and those of the head come last and are twice as large, which puts the deadline at 0.98 of the transfer (computed). It now counts bytes, which has not run at this size.

An emulated twin of this swarm suspended an honest replica in two of eight seeds of 15 steps. There, the schedule also divided the small model's bytes by a rate that was scaled for tensors, and was about ten times too short.
With both fixes, none of the eight has a suspension. Its `tiny` model fails honest screens up to 28 times, and the disputes make up to a tenth of the hops stale. With much lower rates it fails none, and neither did the real runs.

The referee's machine was still evaluating the previous run during the first three to seven minutes of each run but the first.

## Three stages of 0.4.0

`scenarios/real_20b_steady.toml` trains three stages at the full width on [14 machines](../docs/reference/testbed.md#several-machines), without faults. Each of its 12 workers has 4 cores, 16 GiB and
40 Mbps. The versions alternated on the same Zen 4 machines for 660 s each. The later commits have fixes that the earlier runs prompted.

| In the order of the runs | 0.3.0 | a00c50b | 0.3.0 | bf1e184 | 0.3.0 | 3663c7d |
|---|---|---|---|---|---|---|
| Tokens/s from step 0 to the last save | 246 | 419 | 272 | 392 | 213 | 390 |
| Tokens/s from step 1 | 310 | 567 | 317 | 404 | 242 | 468 |
| Held-out loss at step 3 | 8.15 | 8.38 | 8.07 | 7.93 | 8.25 | 8.16 |
| Thousands of tokens by then | 123 | 225 | 133 | 215 | 111 | 219 |
| Honest work unpaid | 0 | 1.0% | 0 | 0 | 0 | 0 |
| Honest nodes suspended before the shutdown | 0 | 0 | 0 | 0 | 1 | 0 |

The mean goodput is 1.64 times that of 0.3.0, and the pairs range from 1.44 to 1.83. **The loss at equal tokens is worse,** because these first steps gain little from their size:
3663c7d had 8.94 after two steps and 150,000 tokens. The losses of a00c50b and bf1e184 are on 32 sequences, and the others on 4.
Three steps say nothing about a long run. Every worker is a newcomer, so audits take 22% of the compute. [The journal](real-20b-swarm.md#where-the-cores-time-went) shows where the rest goes,
and has a run of 0.3.0 for 20 steps with a crash and a cheater.
