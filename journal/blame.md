# One table of outcomes

## Problem

0.3.0 estimated blame in six places: seven scores for rounds, a monitor of forks, a monitor of withheld gradients, counters for auditors, signed proofs of
downstream faults, and the routers' votes. Each had its own thresholds and its own exception for outages, and together they raised 15 offenses.
They still missed the simplest attack. Seven workers of 144 that dropped every microbatch lowered the goodput to 39%, and none was penalized.
Most paths met one of them, so every successor of a router looked bad, and a vote needed one that looked twice as bad as the others.

## The test

| Option | Why not |
|---|---|
| A likelihood ratio on decayed counts | 32 honest steps hide a node's first ten failed ones. One crash gives many failures at once |
| A majority of partners in each step | A router soon avoids a bad successor, which then has one partner a step |
| A majority of pairs, each with its own cumulative sum | A node that leaves and returns gets new partners, so no pair lasts three steps |
| **A cumulative sum for each pair, in which a step's partners share a weight of 1; the node's score is extrapolated from the lower half** | |

These were compared by reasoning and unit tests, not by runs. The other nodes' failure rate is subtracted in each step, which replaces all exceptions for outages.
The first tolerance was 0.1. Losses add up along a path, so 5% of the workers could have dropped 12% of all microbatches for good; it is now 0.05.
The first version also ignored only one partner of three, so two colluders could suspend a new node.
With one or two microbatches a step, chance alone suspended an honest node in 2 of 9,600 seeds. A step with n outcomes now has the weight n / (n + 1), and both seeds pass.
That slows detection in small swarms, and the results below predate it.

## Finding the edge

| Option | Why not |
|---|---|
| Each router reports its successor | A coalition further down the path gets an honest node suspended |
| Signed proofs that the fault was downstream (0.3.0) | Three kinds of statement, second aborts, and a limit on each witness |
| The log alone: a batch that stage `s + 1` saved and stage `s` did not | It cannot see a batch that was dropped on its way forward |
| **Every replica reports the batch, and the last report marks the edge** | |

The reports need no signature, because a lie only moves the failure to another edge of the liar. Successes come from the grants in submitted updates, so they cannot be
invented. A liar could name the same successor for all its losses, which the test ignores as one bad partner. One successor therefore excuses at most two
failures more than twice the median successor's.

## Results (simulated, one seed each)

`python -m benchmarks.strategies NAME --scenario scenarios/strategies_deep.toml --stages 3 6 9 12 15 18 21` has 19 steps, and a calm goodput of 126 tokens/s. "First" had
suspensions of 2 steps and the routers' memory of 30 steps. "Final" has 10 and 4; the two changes were not measured apart. Both had the tolerance of 0.1.
Parentheses hold the credit of the targeted honest worker, which earns about 210 in a calm run. No honest worker was suspended in any run.

| Strategy | 0.3.0 | First | Final | Final suspensions |
|---|---|---|---|---|
| `black_hole` | 49 | 56 | 65 | 7 |
| `withhold_gradient` | 47 | 55 | 75 | 7 |
| `late_gradient` | 78 | 104 | 91 | 4 |
| `abort_victim_paths` | 110 (117) | 118 (79) | 117 (85) | 0 |
| `drop_victim_paths` | 90 (64) | 93 (75) | 94 (39) | 0 |
| `delay_victim_paths` | 100 (121) | 111 (39) | 114 (86) | 0 |

The goodput is higher in every row, but **the victim of a coalition earns less than in 0.3.0,** because routers no longer get a proof that it is innocent. At 167 replicas a stage,
neither version could identify such a coalition: a member sees the victim's batches 1.5 times in 16 steps. Sending the supervisor's scores to the routers would restore the victim's share, and is not built.

All cheaters start at once in these runs, and most of the 19 steps pass before their first suspension ends. Over 149 steps in 7 stages, with 2 black holes among 42 workers, the goodput was 139 against 161 (86%),
and the loss 1.863 against 1.842 at equal time. Each cheater was suspended four times.

With the tolerance of 0.05, 39 steps in 24 stages had a calm goodput of 132. This scenario's window is fixed, and a lost microbatch occupies it until its timeout, which about doubles each loss.

| Strategy | Share of the calm goodput | Suspensions | Victim's share of its calm credit |
|---|---|---|---|
| `black_hole` with probability 1; 0.2; 0.07 | 69%; 73%; 81% | 13; 6; 0 | |
| `late_gradient` | 77% | 9 | |
| `drop_victim_paths`; `delay_victim_paths` | 81%; 84% | 0 | 15%; 31% |

Suspensions double, so the rows with them improve in a longer run. Those without do not, and **they miss the 85% that the guarantees ask for.**

## Bounds

- **Fetches.** Refusing repeated chunks would still allow 47% of an uplink at `20b`, since snapshots are public and large. Each peer now has a token bucket that refills at one replica's share.
  Permits from the supervisor would also bound a coalition, at the price of a new message in every check and download.
- **The window.** A reported capacity above the median counts only as far as saved hops confirm it. With `hoard_window` in `scenarios/strategies.toml`, goodput varied more with the moves of
  replicas than with this rule (4,085 and 4,767 at two commits, against 4,270 in 0.3.0), so the rule is a bound and no measured gain.
- **Forks** still come from the last stage's claims, since their aborts are reported on the wrong edge. One duplicate of a sender in a step is an ordinary retry. A fork's claims [may span steps](bugs/0.6-suite-1-fork-spans-a-save.md).
- **Absent signers.** An offline key could sign any activation for a colluder, since a permit outlasts its session: 41 of 68 such hops were paid. A path now gets no grant if one of its nodes has been
  absent or unwired for more than K steps, and none of 67 did. A key that shows itself as working gets those K steps again, until its restarts suspend it.

## A likelihood ratio instead of a difference

The sections above describe the first test of 0.4.0, which subtracted the peers' failure rate and a tolerance. It failed in both directions. It never suspended workers that dropped 7%,
and it suspended honest ones in three of 4,000 seeds.

| Seed at 1032e1f | Cause | Change |
|---|---|---|
| 1760210 | A node had one outcome in two steps, behind an overloaded stage whose gradients were often late. A sum of differences then drifts to any threshold | Scores are log-likelihood ratios for eight times the peers' odds, whose rate is also averaged over eight steps |
| 1800011, 1830095 | A cheater caused duplicates. The honest last-stage replica that lost the claim aborted, which counted against its edge | Lost claims count against nobody. A fork to two receivers counts only against the one with more forks |

Routers used to avoid a successor for losses anywhere on the path. That starved a coalition's victim, and so kept the coalition's own failure rate below the tolerance.
They now leave lost and late gradients to the supervisor. Each step toward that exposed another fault (simulated with `strategies_deep.toml`, one run each, unless stated).

| Attempt | What went wrong | Change |
|---|---|---|
| Routers ignore losses | The victim was suspended: its own mean round trip had grown, so only its predecessors saw its gradients as late | The limit follows the stage's median |
| The same | Seven black holes left 22 microbatches a step in the weakest stage, of about 45, over the first 57 steps. Each loss held a slot of the window until a timeout that each loss lengthened | A slot is free after 1.5 round trips, and any gradient resets the timeout: 32 over the first 48 steps |
| Each microbatch is a sample | Five honest suspensions in 40,000 node-steps (measured, on overloaded machines), since one stall delays the microbatches of all partners. A cheater could also drop everything in one step of eight (arithmetic) | A step is two samples of a node. On 118 recorded steps, the highest honest score fell from 0.31 to 0.05 of the limit |
| False notices are failures | A fast honest replica with slow successors saw them often, and was suspended | Notices were removed |
| Any omitted contribution is a failure | Honest uplinks at half the median were suspended while they delivered 70% | A slow uplink that delivers half is excused. Its pay falls anyway |

Six other real runs with 192 workers had no suspension for `sending` or `receiving` in 60,000 node-steps, even with each microbatch as a sample. The overloaded run was not repeated.
Uplinks that deliver less than half are still suspended: ten times in 48 simulated steps, with six such workers among 40. An aggregator that omits one contributor a round now loses its duty after 7 or 8 steps instead of 27 to 32.

A delay below the limit is still judged by the routers alone, so it can starve a victim. Ignoring it would let 5% of the workers about double every round trip (arithmetic).
Locating delays as losses are located would need each replica's timing of each microbatch, and is not built.

Workers outside a stage now share eight peers' fetch limits. A common limit for all peers was rejected, because flooders could then make a node fail its auditors.
A fetch over the limit waits, since a refusal counted as an unanswered check.

## The rules of 0.6.0

Each supervisor keeps a table of outcomes by pair of workers, and scores the evidence that a worker has eight times its peers' odds of failure. Among peers that
never fail, the score grows if more than 3.3% of its outcomes are failures. An outage makes the peers fail too, so it raises no score. A suspension needs failures in at least three steps.
Either worker of a pair can cause its failures, so the worse half of a worker's partner accounts is ignored, and at least two. A single pair that keeps failing is no longer wired together.
Each worker's score is saved with every step, so it outlasts a failover.

A lost microbatch is missed by every replica before the fault, and each reports it. If replicas A, B and C report it and C's successor D does not, the
failure counts for the pair of C and D. Had D reported it falsely, it would count for D and its own successor instead. A gradient counts as lost once it exceeds
the stage's median round trip by half of a step and a round trip. Routers do not hold such a loss against their successor, which may be the victim of later workers.
