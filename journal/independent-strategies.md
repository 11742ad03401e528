# Strategies written from the description alone

The existing strategies were written with the defences, so they share their blind spots. This list was made from the
requirements and the design and reference pages only, before any source was read.

## The list

| # | Strategy | Sentence that suggested it | Aimed at |
|---|---|---|---|
| 1 | A first-stage replica reports a huge capacity, takes the window's leases and sends few of them | "First-stage replicas share the window by capacity"; it has no predecessors to report it | Rules 2, 3 |
| 2 | Report huge queueing times and round trips, or none | The window and the cutoff follow reports | Rules 2, 3 |
| 3 | Report a huge or tiny capacity in a later stage | Wiring and placement follow capacity | Rule 2 |
| 4 | Accumulate the weight gradient, and withhold the input gradient | The hop is paid whether or not earlier stages get a gradient; every earlier node sees its successor lose it | Rules 1, 3, 5 |
| 5 | Send all chunks but the last, to every successor | Only the last segment carries the receipt | Rule 3 |
| 6 | Send a notice for each microbatch at once | A notice causes a recomputation, and open passes are bounded | Rule 3 |
| 7 | Request a repair although the predecessor is alive | The substitute computes before the grant is extended | Rules 1, 3 |
| 8 | Refuse every unpaid duty | "Averaging, storage and screening earn nothing"; penalties "cost duties, never credit" | Rule 5 |
| 9 | Deliver just over half of each contribution, to changing aggregators | Half is paid in full; an omission counts against both sides | Rules 1, 3, 5 |
| 10 | Claim to hold every optimizer state | The tile goes "to a replica that reports holding it" | Promise 1, rule 4 |
| 11 | Publish, store and prove just within each deadline | Only missed deadlines are penalized | Rule 3 |
| 12 | Download weights and tiles from peers without end | Fetches get a third of an uplink | Rule 3 |
| 13 | Sign the oldest admissible version | "A local update has the version of its oldest hop" | Rule 3 |
| 14 | Announce a graceful exit and withdraw it, repeatedly | A drain moves optimizer state and wiring | Rule 3 |
| 15 | Report every neighbour as losing, and every tile as missing | Unwiring follows reports | Rule 1 |
| 16 | Work for one step, get flagged, and return under a new key | A flag discards the optimizer state of every dependent stage | Rule 3 |
| 17 | Make the first gradient chunk tiny and the others huge | All segments get the scale of the first | Rule 4 |
| 18 | Forward circuits, and drop those of under an eighth of the clients | The exclusion threshold | Rule 3 |
| 19 | Forge only the last updates of a run | The escrow is released at the end | Rule 5 |

## Method

Thirteen strategies were implemented. `python -m benchmarks.strategies` simulates `scenarios/strategies.toml` (4 stages of 8
with the costs of `20b`, 17 steps) with one cheater from step 2. Each figure is **one simulated run**. Three calm runs, at two
commits and with two seeds, gave goodputs of 4,491, 4,631 and 4,827, a loss of 2.44 to 2.46 and a median save of 0.93 s, so
a goodput above 4,400 shows no effect. The median honest credit is about 220. Pay is credit for each second of compute,
relative to the stage's honest replicas; `blame_peers` did the work of an honest node and got 0.92, so 0.1 is noise.

No run flagged an honest node or violated a promise, and no strategy's pay was above 1.0. The checker reported none of the
breaks below: they show only in penalties and beside the twin.

## Results

| # | Strategy | Goodput | Loss | Save, s | Pay | Cheater's penalty | Result |
|---|---|---|---|---|---|---|---|
| 12 | `flood_fetches` | 3,954 | 2.51 | 0.94 | 0.93 | None | **Break.** An honest node got `withheld_tiles` and `wasted_work`; the lowest honest credit was 29 (calm: 176) |
| | after the fix | 4,548 | 2.46 | 1.01 | 0.83 | None | No honest penalty; lowest credit 161 |
| 12 | `flood_downloads` | 4,702 | 2.46 | 1.01 | 0.93 | None | No break shown; 4,511 after the same fix |
| 4 | `withhold_gradient` | 4,133 | 2.47 | 0.92 | 0.98 | None | **Break** of rule 3 |
| | after the fix | 4,090 | 2.48 | 0.93 | 0.91 | Unwired 3 times | |
| | 30% of the gradients | 4,360 | 2.50 | 0.93 | 0.98 | None | **Break** of rule 3 |
| | after the fix | 4,022 | 2.47 | 0.94 | 0.96 | Unwired twice | |
| 11 | `late_report` | 4,494 | 2.51 | 1.60 | 0.87 | None | **Break** of rule 3 |
| | after the fix | 4,713 | 2.48 | 0.99 | 0.92 | Aggregating | |
| 9 | `rotate_omissions` | 4,514 | 2.52 | 1.35 | 0.96 | Aggregating, which does not stop it | **Break** of rule 3 |
| | after the fix | 4,466 | 2.48 | 1.35 | 0.91 | Unwired 3 times | Its credit fell from 218 to 147 |
| 1 | `hoard_window` | 4,127 | 2.47 | 0.93 | 0.94 | None | **Open**: 8 to 15% of goodput, for 60% of its own credit |
| 5 | `duplicate_segments` | 4,295 | 2.48 | 1.12 | 0.92 | None | **Open**: receivers bound it, and nobody reports it |
| 2 | `false_load`, in stage 0 | 4,272 | 2.47 | 0.92 | 1.00 | None | **Open**: a small effect, which one run cannot establish |
| 6 | `false_notice` | 4,682 | 2.47 | 0.93 | 0.90 | None | No effect |
| 8 | `refuse_duties` | 4,537 | 2.50 | 0.94 | 0.93 | Auditing | No gain: audits are paid. The emulation charges no compute for averaging |
| 14 | `toggle_draining` | 4,437 | 2.49 | 0.92 | 0.89 | None | It only loses its own work |
| 15 | `blame_peers` | 4,827 | 2.46 | 0.93 | 0.92 | None | No effect |

The first penalties last 2, 4 and 8 steps, and an unwired replica is an eighth of its stage. So in 17 steps the fixes for
`withhold_gradient` and `rotate_omissions` attribute the damage without recovering goodput or save time. Longer runs were not made.
The emulation does not scale grace periods, so it overstates the delays of `late_report` and `rotate_omissions`.

**A coalition frames one node ([since fixed](fault-attribution.md)).** `abort_victim_paths` is number 4 with a target. In `scenarios/strategies_deep.toml`,
with `--stages 3 6 9 12 15 18 21`, 7 of 144 workers abort the microbatches that crossed one replica of stage 1:

| | Goodput | The victim's credit | Its penalty | The cheaters' penalties |
|---|---|---|---|---|
| Calm | 126 | 202 | None | |
| Coalition | 117 | 68 | `wasted_work` | None |

A router blames its successor for a loss anywhere downstream. Most paths meet one of 5% of the workers, so the victim loses
most of its microbatches, while each cheater loses only the victim's share of its own. A fix needs a verifiable origin in
`Abort`, or supervisors that tell routers where the log puts a loss. A lower threshold for reports would make it worse.
The first figure quoted for the victim was the lowest honest credit, which is 58 in the calm run; the benchmark now names the victim.

**Real swarms.** Four runs of 21 processes for 45 s on two overloaded cores, one calm and three with all thirteen strategies
between them, after the fixes, passed `swarmpipe check` without a crash, an honest flag or an honest penalty. Their run queue
wait was about 1, so their goodputs (2,207 calm; 1,986, 1,115 and 1,271) compare nothing.

## Fixes

- **Fetches.** Replies to `FetchPublished` had the priority of averaging, first in, first out, so any worker could queue 128 MiB
  before a peer's contributions. They now get the share of `URGENT_FETCH`, and connections take turns in the shared priorities,
  so that evidence waits for one frame of a flooding peer. The two changes were not measured alone. A flood still takes that
  share of an uplink without a penalty.
- **Withheld gradients.** A report needs seven losses, but a router avoids a successor after fewer. The saved records have
  every loss: a batch that a node saved and the previous stage never did. `gradient_monitor.py` counts those, without the worse
  half of the node's predecessors and against the stage's typical share. It misses a node that withholds under 15%, and one that
  submits those hops only in their last fresh step, which is exempt so that slow machines are not penalized.
- **Late reports.** `TilesDue` came at 0.6 of the grace period, and lateness began at 0.8. Complete tiles that are held until
  they are due now count as late.
- **Rotating omissions.** A contributor with too many other parties lost only the duty of aggregating. It now loses its wiring.
  Not waiting for it was rejected: an honest contributor that is always last would then never be paid.

## Not implemented

3 is bounded to four times the median. In 7 the supervisor refuses the repair before any compute, contrary to the guess.
`mutate_messages` and `late_gradient` overlap with 10 and 13. 17 changes a gradient, which exact audits find, and 19 is
covered by the audit rate's derivation. 16 and 18 are untested: the testbed has no returning cheater, and the simulator no circuits.
