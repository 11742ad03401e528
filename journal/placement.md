# Moving replicas under churn

**Problem.** Goodput counts the weakest stage. In `emulated_20b.toml`, 0.7 of 192 workers leave in each step, and a stage has 8.
The leader made one plan of moves at a time: it waited for 10 s or two steps of imbalance, drained the movers for three steps, and then
carried the plan out, even if an arrival had filled the gap. A repair took about eight steps, and its mover idled for four.

## Options

Simulated with a model of capacities alone: that scenario's speeds, churn and flags, 150 steps, 6 to 12 seeds, and one step for a join.
Cells are the weakest stage's working capacity over the mean stage's.

| Policy | Calm | Churn | Moves under churn |
|---|---|---|---|
| No moves; arrivals go to the weakest stage | 0.81 | 0.83 | 0 |
| One plan at a time | 0.926 | 0.834 | 32 |
| The same without the wait | 0.930 | 0.833 | 52 |
| Plan afresh each time, so that drains overlap, end when obsolete, and get their destination last | 0.930 | 0.851 | 33 |
| Also with a donor's margin of 1 mover and 2%, instead of 1.5 and 5% | 0.965 | 0.852 | 90 |
| Also counting one or three arrivals in advance | 0.930 | 0.846; 0.841 | 21; 11 |
| Also donating only capacity that already works | 0.930 | 0.854 | 33 |
| Also a drain of two steps | 0.931 | 0.857 | 41 |
| **Both of the last two** | 0.931 | **0.860** | 40 |
| Moves without any drain, as a bound | 0.932 | 0.876 | 87 |

I expected placement to decide the cost of churn, but it can recover only about three points of ten. Three quarters of the time, some stage
has lost a replica within the last two steps. A join of a quarter of a step would gain three more points, and the rest depends on
[a window that does not follow each dip](cheap-faults.md). The tighter margin helps only a calm swarm with exact capacities, and measured ones vary.

The leader now stores no plan. The log holds the set of draining nodes, so a new leader or supervisor continues them. A mover leaves after two
commits if it reports no unsaved work, and otherwise after three. A calm real swarm of 192 made 14 moves in 150 s, which includes levelling
its random start (one run). Before capacities were averaged, it had made 157 in 480 s.

## A third of a stage, and a third of the swarm

`python -m benchmarks.capacity_loss` runs the production placement on a model of capacities: 24 stages of 120, steps of 170 s, joins of 210 s, and an error of 1% that a stage's reports share.
The limit is the remaining capacity, spread evenly at once. Cells are **simulated, one seed each**; "lost" is the goodput below the limit in two hours, in steps.

| Tolerance, least gain of a plan, short drains | Stage 9 loses 40 in ten minutes: first 30 minutes; lost; steps with moves | A third of all leave in an hour: that hour; lost; steps with moves |
|---|---|---|
| 5%, none, no (before) | 0.867; 2.36; 10 | 0.943; 1.89; 24 |
| 2%, 2%, no | 0.878; 1.92; 5 | |
| 2%, 2%, yes | 0.915; 1.54; 4 | 0.948; 1.67; 19 |
| 1%, 4%, yes | 0.923; 1.52; 3 | 0.938; 1.89; 13 |
| 3%, 3%, yes | 0.913; 2.02; 3 | |
| **2%, 3%, yes** | 0.919; 1.72; 3 | 0.940; 2.00; 14 |

One tolerance used to decide both when a plan starts and where it ends, so each small error moved one more replica. A plan now starts only if it raises the weakest stage by 3%, and then levels to 2%.
If the run gains ten times what the movers compute, as when one stage of 24 is short, they leave at the next commit. Their unsaved hops were 0.04% of two hours' work.

I expected the tighter tolerance to gain everywhere. With an error of 3%, a tolerance of 1% chased it, and the second hour fell from 0.974 to 0.958. The time zone gained only fewer plans: its stages thin out at random,
so the weakest is always a few percent short while its movers drain and download. What remains of both gaps is mostly the download, which could overlap the drain. That is not built.

## A drain lasts until its hops are saved or stale

The short drains above are removed. They assumed a round trip of one step, as did the limit of three steps for any mover and of six for a volunteer. With `max_staleness = 14`, a mover left with most of its hops open.
A claim whose path has a moved node is refused, so such a microbatch was lost in every stage: 138 times in the calm run of 10,008 workers. 155 movers of its first stage also left with their whole windows.

A mover now leaves after two commits if it reports no unsaved work, and otherwise after `max_staleness + 1`, when that work is stale. A volunteer's timeout is `max_staleness + 4` steps. Both are as before for the default of 2.

| Simulated, as above | Stage 9 loses 40: first 30 minutes; lost steps; unsaved share | A third of all leave: that hour; lost steps; unsaved share |
|---|---|---|
| With short drains | 0.919; 1.72; 0.04% | 0.940; 2.00; 0.01% |
| **Without** | 0.891; 1.97; 0 | 0.938; 1.84; 0 |

A quarter of a step after the loss of a third of a stage is the price of one rule, and of never taking a volunteer's pay. I had expected these moves to explain the calm run's unpaid hops, and they do not: [where-the-time-goes.md](where-the-time-goes.md).
