# Flags repeat a step's rounds once

**Problem.** A step needs all stages prepared together, and each flag restarted the rounds that depended on its node. With a new forger every 1.7 s (`scenarios/steady_flags.toml`), 0.5.0 saved nothing in the last 93 s.
A restarted round also waited for repeated passes until 0.4 intervals after the *scheduled* cutoff. After a failover that time had passed, so the outage's valid hops became stale: 11 to 13% of the honest hops were unpaid.

## Options

| Option | Result |
|---|---|
| Keep further verdicts in the leader's memory until the commit | Not built. A failover loses them, the node keeps working, and the supervisors need another message |
| Each supervisor counts its own restarts | Not built. The leader cannot know without a clock whether a flag reaches a supervisor before its repetition starts |
| The log orders it: `RoundsRepeated`, then `NodesConvicted`, then `StepSaved.late_flags` | **Chosen.** An abandoned round starts only after the first entry, and no flag follows that entry, so the bound holds by construction. The checker needs only the log |

## What each change gained

Simulated, `benchmarks/simulate.py scenario scenarios/steady_flags.toml` with seeds 1 to 3. The round trips are 1.2 to 1.6 s. The calm twins save 7 steps, 18 to 20 s apart, and the goal is 80% of them. Each row includes those above it.

| Change | Steps | Longest gap, s |
|---|---|---|
| Late flags and reused contributions, but still with deferral and before the store (twin: 6 steps) | 3 | 57 |
| [No waits behind suspects](suspect-waits.md) | 4, 4 | 43, 47 |
| A referee stores its verdicts concurrently. A commit waits only for those from before it was ready. The wait for passes follows the valid hops that would expire | 4, 5, 6 | 40, 38, 36 |
| The wait before a cutoff follows the median replica's expiring hops | 6, 5, 6 | 30, 37, 29 |
| The step after a repeated one omits the margin for late updates, 4.5 s here | 6, 6, 6 | 26, 32, 33 |
| The same at 71269c2b, after unrelated changes of the timing | 6, **5**, 6 | 26, 35, 29 |

**A wrong guess:** that one repetition would be enough. Saves also waited for every verdict whose evidence was being stored, 2.4 s each and one at a time, so a backlog stopped them just as the restarts had.
My first wait, 0.4 times the age of the oldest dropped update, took 22 s for two hops, because that age included a long save.

**Reused contributions.** A contribution is valid in both attempts, whose ids differ in one bit. Aggregators keep their inputs until the commit, and only changed contributors or moved tiles are sent again.
The repetition's result then came after 1.4 s instead of 2.8 s, or 4.5 s if a new aggregator needed connections. The rest of its 10 s is storage, replays and the lab's copy, which cannot be reused.
The price is memory for one more contribution during a round, 104 MB at `20b` (computed).

**Real processes,** measured at 72488fcb with the same file: 8 steps against 8, and a longest gap of 24 s against a median of 16 s.
After a frozen leader's failover, four runs with one forger left at most 0.4% of the hops unpaid that had not crossed it, against 6.8 to 8.6% in 0.5.0. In one of the four, the flag restarted the rounds.

## What remains

- A flag that arrives when the step is nearly ready still costs a whole save, once.
- The margin is thin. In the run with 5 steps, two repetitions waited 9 and 10 s for a few expiring hops. Skipping the wait for a small share of the hops would gain that time, but leave valid hops unpaid at every flag, so I kept it.
- With verdicts this frequent, almost every step has late flags. The three runs saved 125 to 198 forged hops. At 15 flags an hour and saves of 3 minutes, about a quarter of the steps would (projected).

## At the client's size

The goal is that 15 flags an hour lengthen the mean step by under 5%. That is 0.7 flags a step, of which about 0.3 repeat the rounds (projected, like the next two paragraphs).
A flag drops the 8% of all updates that crossed its node. Among 167 replicas, one of those always has an expiring hop, so every repetition waited up to 64 s for repeated passes and then 90 s for whole new contributions.
Flags before a cutoff added a wait too. A step grows by half of what its save does, which makes about 17%, to save about 5% of one step's hops.

A stage now waits, and takes new contributions, only for more than a tenth of a step's hops, or in the last step before a pause or a finish. Otherwise a repetition only subtracts: it publishes and verifies
its tiles again, in about 25 s, which makes 2 to 4%. The price is about 3% of all hops at that rate of flags, which are unpaid for all workers alike. A small stage loses more than a tenth to most flags, and still waits.

**The simulation does not confirm that.** 4 stages of 40 replicas had the costs of `20b`, hops of 25 s, `tile_rows = 16` and a new forger every 240 s, so that a flag drops a similar share of the updates. One seed, 9 to 12 steps:

| | Mean step, s | Saves, s | Tokens/s |
|---|---|---|---|
| No forgers | 192 | 86 to 120 | 10,101 |
| Always waiting | 237 (+23%) | 92 to 236 | 8,580 |
| Waiting only for over a tenth | 224 (+17%) | 92 to 189 | 8,668 |

The goal of 5% is missed there. The mean save grew by 37 s, which explains half of the rest. The forgers were also 7% of the workers, and nobody replaced them.

Two later pairs of runs had 40 replicas a stage and one seed each:

| Simulated | Flags | Steps | Their time without flags, s | With flags |
|---|---|---|---|---|
| 3 stages, `time_scale = 25`; the interval bounds the steps | 7 | 10 | 1,623 | 1,642 (+1%) |
| 4 stages, `time_scale = 50` | 8 | 8 | 1,547 | 1,862 (+20%) |

A repetition that only subtracts lengthened a save by about 14 s in the first pair. 8 s of that are real-time delays, which `time_scale` magnifies.
In the second pair, **one wait for repeated passes took 217 s**, and new contributions 86 s more, which is about the whole difference. Only 29 of the first stage's 40 replicas had contributed.
That wait is the maximum over all replicas of all stages, and grows with the age of a replica's oldest dropped update. Waiting only for the replicas that have most of the expiring hops is the next thing to try.
With 10,008 workers and 8 flags a step, a save took 23 to 39 s instead of 14 to 15 (measured), since its 18 aggregators publish and prove everything again.

| Other option | Why not |
|---|---|
| Send the new contributions with fewer bits | It gains about as much time as it costs in loss, and keeps the wait for the passes |
| Time the verdicts so that they follow a commit | The step would knowingly save forged work |

## The rules of 0.6.0

A step that is ready waits until each verdict that a referee has announced by then is in the log. Flags repeat a step's rounds at most once:

1. `NodesFlagged` abandons the rounds that use the node's work, or an optimizer state that the flag discards. The other rounds continue.
2. Replicas drop the updates that depend on the node, and repeat the backward passes of their valid hops. If no later step could save those, and they are over a tenth of a step's hops,
   the stage waits for as long as those passes take, but at most 0.4 times the step interval or their age. The wait counts from the first flag, and later ones join the same repetition.
3. The leader logs `RoundsRepeated`, and the abandoned rounds start again. Aggregators keep their tiles and inputs, less those of the changed contributors.
   Other updates join only if that many hops would otherwise be stale, or if the round has lost half of its hops.
4. Each further verdict is logged as `NodesConvicted`, which dismisses its node at once. A round that starts later omits its work if the next step can salvage the valid hops. The step lists these verdicts in `late_flags`, which apply atomically with it and directly after it.

Such a step can contain work that is known to be false. The node earns nothing for it and does not count as its holder, and `check` and `ledger explain` name the step.
All of this is in the log, so a failover changes nothing.
