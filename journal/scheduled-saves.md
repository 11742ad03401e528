# Saves on a schedule

**Problem.** In 0.3.0, every flag restarted the round of every stage, and a save waited for the slowest screen and for open disputes. With 4,000 workers
and 154 flags, a run saved 17 steps in 566 s, and the p99 of a save was 79 s against a median of 7.5 s. Cheaters could thus delay saves without a
bound. A partition among the workers alone stopped saving for as long as it lasted: the two replicas on one side reported the other three
as withholding their tiles, and the supervisor barred those three.

## Deadlines

| Option | Decision |
|---|---|
| Grace periods and timeouts that each round learns from the last (0.3.0) | An omission doubled the grace period, so a cheater could keep it at its maximum |
| Fixed deadlines, from the bytes and the uplink alone | Hops take half of an uplink. A round of `20b` took 123 s where its own bytes need 54 s, so it would have omitted half of every contribution (arithmetic) |
| That schedule, or twice the time until 60% of the messages have arrived | It cannot tell messages that arrive at a steady rate from those that arrive together, and waits too long for the latter |
| **That schedule, or 1.2 times the duration that the best pace since 60% projects** | Kept. With 95% of the messages, it waits 26% longer in both cases |

With one frozen replica among ten, the last two rules ended a round of 6.5 MB at 8 Mbps after 12.3 and 11.6 s (measured on a shared machine, one
round each). Two deadlines follow each other there, one for the contribution and one for the report, and a tenth of the stage is missing from both.

The supervisor still tells late aggregators to close their tiles. Without that message, a contributor could withhold from one honest aggregator,
which would then miss the supervisor's deadline and lose its duty.

Lateness within a deadline is no longer scored, and neither is one omitted contribution a round. 0.3.0 had five scores and a list of
unawaited pairs for them. The deadline now bounds what they cost.

**Saving unchanged weights at the deadline was built and removed.** A stage that could not prepare its update recorded its old weights, so that the
other stages could commit. That makes its oldest updates stale and applies their batches only in part, and goodput counts the weakest stage. A
repeated round costs less than a step and no work. Since only a fault of half of a stage leads there, 5% of the workers cannot use it.

## Partitions among workers

Blame cannot decide a partition, because each side truthfully reports the other. The supervisor instead chooses the set of tiles with the
most copies among those that three hosts hold. The same rule handles a withholding aggregator, since dropping its few tiles makes every replica a holder.

| Fault that the first version had | Fix |
|---|---|
| The losing side still counted as up to date in the next round, which waited for it again | A replica that lacked tiles is left out until it reports the step |
| That also left out replicas that were merely late. With 2% packet loss, 19% of honest hops became stale | Only a choice between sides leaves replicas out. 6% were then unpaid (measured, one run each) |
| A replica with few tiles waited for the whole timeout before it reported them | It waits twice as long as the contributions took |
| Stages chose different sides, so no microbatch had a path | While no stage has work, replicas may download their stage from a referee |
| That download was first allowed during any slow save. It kept returning the losing side to the rounds | Only an empty step allows it |
| With equal halves, both stages changed sides again and again | The first stage keeps its side for 24 step intervals |
| The first stage kept its larger side, which lacked three hosts in a later stage. Training stopped in 3 of 30 random cases | After those intervals, it changes to the other side |
| Three colluders could feign that other side. After any long pause, they then were the round's only replicas, and chose a false weights root (reproduced with 3 of 60 scripted replicas) | The other side must have a quarter of the ready replicas |

Five chosen cases passed long before a random search (`benchmarks/partitions.py`) found the last fault. [Its results](#partitions-in-040) still have one case in 48
that saves but never returns to steady training. Stages choose their sides independently, and a choice by the leader for all stages would be more robust.

The honest aggregators of the losing side are suspended from aggregating, which earns no credit. Excusing those that also lack the winning side's
tiles was rejected: a withholder can send that report too, and could then drop its tiles in every step.

## A verdict during a round

A verdict that arrives between a cutoff and its commit has two possible answers.

- **Defer the flag.** The leader logs it directly after the commit.
- **Publish again.** The leader logs the first verdict at once. Aggregators drop the dependent contributions, and aggregate the others again from the
  inputs that they have (`benchmarks/alternatives/republished_rounds.py` in release 0.4.0). Later verdicts must still be deferred, or the delay would have no bound.

Simulated: `scenarios/flags_during_saves.toml` with the seeds 1, 2 and 3. Times are emulated seconds. The first column also differs in its passes and its verification.

| | 0.3.0 | **Defer** (kept) | Publish again |
|---|---|---|---|
| Median save | 55; 59; 58 | 46; 47; 47 | 46; 47; 47 |
| Slowest save | 236; 191; 244 | 62; 100; 66 | 62; 111; 66 |
| Rounds repeated | 31; 38; 39 | 0; 0; 0 | 4; 16; 0 |
| Tokens a second | 4,604; 5,044; 5,111 | 5,319; 5,794; 6,112 | 5,300; 5,482; 6,112 |
| Honest hops unpaid | 2.3; 2.3; 2.9% | 0.8; 1.0; 0.8% | 0.9; 1.0; 0.8% |
| Saved hops with a forgery that screens recognize | 0; 0; 0 | 15; 39; 33 | 9; 49; 33 |
| Saved hops with a forgery that only a replay finds | 411; 478; 255 | 0; 792; 618 | 1,580; 728; 618 |

Publishing again keeps no more forgeries out, because few verdicts fall into a round, and a cutoff already defers the work of disputed nodes. It also needs the other mechanism
as well, so deferring was kept. It broke promise 4, and [was removed](bugs/K8-step-after-verdict.md).

**Neither meets the condition that no more falsified hops are saved than in 0.3.0.** That release screened every replica at each cutoff and held the save for the
answers. Now a cheater's first few microbatches can be saved before its first alarm. The last row depends on when a random audit happens to select the cheater. Its zero is
a run in which neither of those two cheaters ever forged a hop.

## Dropping a suspect's work before the verdict

A cutoff defers the updates that depend on a disputed node. One hop defers its whole update, so if the dispute lasts, the other hops
become stale. I expected it to be cheaper to treat a node as flagged once its dispute has lasted an eighth of a step, so that replicas repeat
their other hops in time (`benchmarks/alternatives/avoided_suspects.patch`). Simulated: 12 stages of `emulated_20b.toml` for 100 s, one seed.

| | Tokens a second | Honest hops unpaid | Missing pairs |
|---|---|---|---|
| **Deferring only** (kept), with churn and four cheaters | 2,621 | 2.2% | 1.5% |
| Dropping, with the same faults | 2,487 | 8.2% | 4.4% |
| Dropping, without any fault | 2,730 | 5.9% | 3.5% |

The last row shows why it failed. Honest nodes got into disputes too, and each then cost as much as a flag. The false alarms that I examined came from the
first steps, so this short run overstates them, and screens have since learned to tolerate those. The comparison was not repeated.

## The plan

0.3.0 sent each replica its own plan, which was 35 MB for 417 replicas of `20b`. The result, with 960 digests, was another 13 MB.

| Option | Decision |
|---|---|
| Derive the plan from a roster that is sent as changes | The admitted updates and the state roots are new in every step, and are most of the plan |
| Replicas fetch the plan from peers that the supervisor names | Each level costs a round trip, and fetches get only a share of a busy uplink |
| **Replicas push it through a tree that follows from the plan, with two parents each** | Kept. With one parent, 5% cheaters would send about a tenth of the replicas to the lab (arithmetic) |

Both documents together now cost the lab 0.68 MB at that size (computed from the encoded messages). A fixed wait of 2 s for the relays was too short
on links of 10 Mbps, where the lab then sent 8.2 MB. The wait now follows the document's size.

## Why many aggregators seemed expensive

A `tiny` swarm lost 60% of its goodput with `tile_rows = 4`, which makes all of its replicas aggregate. The cause is the number of tiles. Each tile of
each contribution is one message with a signature, a thread switch and a reply. Measured with `benchmarks/averaging`: 24 replicas on 4 shared cores, means of three rounds.

| Tiles | Aggregators | CPU time of a replica for one round |
|---|---|---|
| 7 | 7 | About 0.03 s |
| 168 | 7 | 0.20 s |
| 168 | 24 | 0.24 s |

Local updates pay a fixed cost for each tile too. About 1.2 ms a tile is 1.2 s for the 960 tiles of `20b`, whose round takes 28 s of CPU time, so messages were not batched.

## Connections

If 417 replicas all aggregate, each has 416 connections. Closing and reopening them would not help, because a router remembers a closed connection
for a while. At most 160 replicas now aggregate, and one that reports a low limit is not among them. With 167 replicas this costs nothing. With
417, an aggregator uploads 31% more than an equal share, or 11% more until the majority that a commit needs has its tiles (arithmetic). Relaying publications through the
other replicas would remove that, but doubles their connections.

## Rounds at the real size

Measured with `benchmarks/averaging` on 34 machines of three cores: 960 tiles, contributions of 2 bits and publications of half a bit, shaped links with
round trips of 50 to 200 ms, and hop traffic on half of each uplink. Two replicas freeze in each round. The network between the machines lost 0.5% of its packets, but
the shaper adds the delay above TCP, so that loss costs far less than on a home link. The bound is the round's bytes over the uplink that the hops leave.

| Replicas | Bytes; uplink | Median; last replica | Bound | Ratio | Contributions applied; those of replicas with 200 connections | The lab sent |
|---|---|---|---|---|---|---|
| 167, new connections | 270 MB; 40 Mbps | 123; 125 s | 107 s | 1.15 | 98.0%; 98.5% | 0.80 MB |
| 165, the next round | The same | 121; 122 s | 107 s | 1.13 | 98.6%; 99.5% | 0.45 MB |
| 417, new connections | 68 MB; 10 Mbps | 159; 164 s | 107 s | **1.49** | 98.9%; 99.3% | 8.2 MB, before the fix above |
| 417 again, on 20 overloaded machines of four cores without loss | The same | 186; 226 s | About 107 s | **1.7** | 95.0%; 93.3% | 0.53 MB |

The limited replicas had at most 162 connections. **Both rounds of 417 miss the target of 1.3.** The aggregators' larger upload explains a ratio of 1.31
for the last replica. In the first of them, replicas also fetched a sixth of the tiles while those were still on their way. Projecting the publication's end
from the start of the round cut that to 2.5%.

### With packet loss, and with relayed tiles

Headers and the uneven tiles account for the rest of 1.49 (arithmetic). The uplinks of the 257 other replicas idled during the publication, so they now relay tiles within groups of six,
which costs each five connections. An aggregator sends 202 copies instead of 416.

These rounds ran on 34 machines of three cores, whose network had CUBIC, a round trip of 125 ms and 0.5% loss in each direction. One round a row.

| Replicas | Bytes; uplink | Median; last replica | Last to bound | Contributions applied; with 200 connections | The lab sent |
|---|---|---|---|---|---|
| 167, with subflows and the pacer | 68 MB; 10 Mbps | 124; 125 s | 1.15 | 97.8%; 98.3% | 0.41 MB |
| 417 with groups, one socket a peer | 38 MB; 5.6 Mbps | 152; 161 s | 1.47 | 97.6%; 97.6% | 10.8 MB |
| **The same with three more changes** | The same | 131; 134 s | 1.22 | 99.0%; 99.3% | 0.43 MB |

In the second row, the aggregators reported at about their deadlines, and only then published most of their tiles. An aggregator's earlier tiles now close with a smaller margin.
A transfer is retried once and survives a refused tile, and the wait for a relayed plan follows the stage's uplinks. The three were measured only together.

The machines could not run 417 replicas with subflows at 10 Mbps, and that attempt was stopped with their processors saturated. Real bytes at 167 need still more, and were not tried with loss.
In the first row, a limited replica had 204 sockets. Subflows now leave 5% of the limit free and are evicted first, which no round has tested.

## What faults cost

[The final figures](cheap-faults.md#churn-and-cheaters-in-040) compare two scenarios with their calm twins.
In `scale_model_churn.toml`, no round was repeated and 99.9% of the contributions were applied. The goodput follows the capacity of the weakest stage, which was 78%
of the twin's. With 8 replicas in each of 24 stages, some stage is nearly always short of one or two. The two states that `emulated_20b.toml` lost were
those of step 1, which are the first to need a backup.

Two smaller measurements used 6 stages of 8 replicas on one machine. Twelve graceful exits lost none of their last 313 hops and no optimizer state. With steps of 3 s,
two crashes and two freezes of the leader left gaps of 5.5 to 7.4 s between saves, which is at most 1.5 lost steps.

## Custody of the optimizer state

Rendezvous hashing was rejected on paper. With six tiles an aggregator on average, the busiest of 160 would have about 13, and each join would move
tiles away from their states. Three exemptions let a barred replica keep its tiles: an outage, a handover and an overdue audit. They are now one rule. A
holder of the only newest state keeps the tile for at most four rounds.

## Why more falsified hops were saved

The deferred flags were not the cause. In seeds 2 and 3 of `flags_during_saves.toml`, 98% of those hops came from two strategies that no screen recognizes. Whole updates are sampled, so
such a forger escapes for (hops of an update) / (audit rate) hops, and updates had grown from 2.7 to 6.3 hops. Simulated, seeds 1, 2 and 3:

| | Falsified saved hops | Tokens a second |
|---|---|---|
| 0.3.0 | 411; 478; 255 | 4,604; 5,044; 5,111 |
| Single passes are sampled too, at a third of `audit_rate` | 760; 307; 462 | 5,465; 5,568; 5,941 |
| The same at the whole rate | 549; 1,203; no result | 5,547; 6,040 |
| **At half of the rate, with uniform gaps** | 795; 301; 209 | 5,797; 6,204; 6,104 |

Independent draws have a long tail: the 1,203 come from one forger that escaped for 306 hops. Uniform gaps bound that at 200. The mean is still 14% above 0.3.0's, or 4% below it for each saved token, and three
runs cannot tell the two apart. Only forward passes are sampled this way, except in the last stage.

## The losing side of a partition

Its aggregators are no longer suspended. One that has not stored the others' tiles gets none until it stores a result, and its failure is one outcome of the statistical test, so feigning
that costs three rounds' tiles. In 24 cases of `benchmarks/partitions.py` (simulated), suspensions from aggregating fell from 136 to 6, the longest gap between saves from 95 to 57 s, and the cases
without a recovery from two to none. The median gap rose from 12 to 15 s, and the median recovery from 27 to 39 s. The routers changed in between too.

A sole contributor could also fail rounds until another replica had work (seed 1770150). After three failed rounds, the stage now prepares the step without one or two such contributors.

## The rules of 0.6.0

### Phases

| The supervisor's phase | What happens | It ends when |
|---|---|---|
| `Aggregating` | Replicas contribute. Aggregators publish each tile, also to a referee that computes its weights, and report their tiles | Every aggregator has reported, or at the deadline |
| `Storing` | Replicas store the result, auditors replay the tiles, and a referee downloads any missing tile, puts the update in the store and names the weights root | Three hosts have proven that root, every tile has passed, and the store has the update |
| `Prepared` | The supervisor sends the stage's record to the leader | The leader commits the step |
| `Failed` | The supervisor reports why the stage cannot save | It starts another round |

A round fails only if fewer than three hosts can store it, if they do not serve it to the referee, or if it has lost more than half of the stage's parameters. It waits for the lab without a limit.
The updates of a failed round stay submitted. After three failed rounds with fewer contributors than three, or than a quarter of the replicas, the stage prepares the step without those.

A cutoff waits for no screen and no check. Only the updates of a paused node wait, and never those that depend on it. A step in which no stage has work is not saved.

### Deadlines

The plan gives each phase the time of its bytes at 85% of the pace. Once 60% of a phase's messages have arrived, a node also
projects the end from their pace, and adds 20%. Its deadline is the later of the two times, plus half a second, so a minority
cannot move it. An aggregator does not count the contributors that it has missed since an earlier round. If 60% never arrive, a timeout ends the phase. It is sized for links of 10 Mbps, is at least 1.5 times
`heartbeat_timeout_s`, and doubles up to four times once three rounds of one step have reached it.

| What is late | Consequence |
|---|---|
| Part of a contribution | The tile is computed without it, or omitted if it has under half the contributors of the median tile. If over a tenth is missing, the hops' price falls in proportion, except for what 5% of the replicas may have omitted as aggregators |
| A whole contribution | Its updates wait for the next step |
| An aggregator's report | The supervisor first tells it to close its tiles. If it still does not report, they get a zero update and keep their optimizer state |
| A published tile, at a few replicas | They fetch it from other replicas, or download the step after its commit |
| A published tile, at most replicas | The supervisor announces a revised result without that tile |
| A storage proof | Five hosts are challenged, and another one replaces each that is silent for 1.5 s |

A revised result keeps the set of tiles that has the most copies among those that three hosts hold completely. This drops withheld
tiles, and in a partition it keeps those of one side. The link survey [chooses the side](partition-rules.md) of a lasting one.

### The plan and the result

Both are the same for all replicas. With 417 replicas of `20b`, they have 150 and 31 KB. The supervisor sends each to
as many replicas as 200 KB allow, but at least three, and its hash to the others. The replicas relay it through a tree in
which each has two parents, and ask the supervisor if it is late.

### Partitions

If the lab is split, only the side with a majority of the coordinators saves. Workers that cannot reach it lose their unsaved work once that is stale.

Workers can also be cut off from each other while all of them still reach the lab. A round then keeps the tiles of one side.
Once no step has had work in every stage for three step intervals, the supervisors start a **link survey**: each worker probes 32 others, most of them in its own and the adjacent stages.
A **group** is a connected set of one stage's replicas, each of which reaches most of the others.

| The survey finds | The side that trains |
|---|---|
| A group with three hosts in every stage, each linked to the next | Those groups. Of several such chains, the one with an unpaused replica in most stages, then that with the saved step in most, and then the largest |
| No such chain | The largest connected set of workers, if it has three for each stage. Placement refills its stages |

The other replicas are **isolated**. They are shown as `suspended`, get no work, audits or screens, and count neither as hosts nor as voters on a weights root. Their credit is not affected.
Only a replica's own report can isolate it, so colluders that feign a partition isolate themselves. The survey repeats in every step interval while any replica is isolated.
A side that lacks the saved step downloads it from a referee.

## Partitions in 0.4.0

`python -m benchmarks.partitions --count 24` splits the workers of small simulated swarms for good, with steps of 2 s. Every swarm returned to steady training.

| `--kind` | Swarms | Longest gap between saves: median, maximum | Time until five steady steps: median, maximum |
|---|---|---|---|
| `complete`: one side has three hosts in every stage | 24 | 13 s, 18 s | 27 s, 50 s |
| `small`: the only such side has under a quarter of a stage | 12 | 48 s, 71 s | 95 s, 200 s |
| `split`: replicas must move | 12 | 15 s, 43 s | 33 s, 68 s |

## The final rounds of 0.4.0

`benchmarks/averaging` averaged the 960 tiles of `20b` on 34 machines. Hop traffic took half of each uplink, and two replicas froze in each round. The bound is the round's
bytes over the rest of the uplink. Each row is one round.

| Replicas | Bytes and uplink | Packet loss | The last replica's time over the bound | The lab sent |
|---|---|---|---|---|
| 167, before 4d90f5a | Real: 270 MB, 40 Mbps | None that TCP had to repair over a long round trip | 1.17 | 0.8 MB |
| 167, shortly before cb3c450 | A quarter | 0.5% | 1.15 | 0.41 MB |
| 417, cb3c450 | A seventh | 0.5% | 1.22 | 0.43 MB |

In each row, the replicas that were limited to 200 connections had as much of their contributions applied as the others.
