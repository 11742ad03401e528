# What the check of a tile costs

## The problem

0.5.0 replayed every tile from all its inputs and its parent state, on a newly drawn auditor, and also sent a backup of the next state.
In bits for each parameter of `20b`, a contribution has 2.07, a published update 0.5, and a state 14. With n replicas, each one uploads
2.57 (n - 1) / n to average, and uploaded 2.07 + 14 / n to be checked. That doubled a round at 167 replicas, and nearly quadrupled it at 3.
A pilot with 6 replicas saved 12 steps where 0.4.0 saved 53 (measured).

There are two separate costs. The inputs do not shrink with n, and the state grows as n falls. Each needed its own change.

## Bytes

MB that a replica of a middle stage uploads in one step (computed from the formats):

| Replicas | 3 | 6 | 20 | 167 |
|---|---|---|---|---|
| Averaging | 180 | 225 | 256 | 268 |
| The check in 0.5.0, without its backups | 705 | 461 | 290 | 226 |
| Only with auditors that keep their tiles | 250 | 248 | 242 | 226 |
| Only with sketches | 705 | 405 | 125 | 19 |
| Both, and without the auditor's own input | 177 | 191 | 76 | 19 |

## The state: a tile keeps its auditor

An auditor computes the next state, so it is the second copy, and the backups are gone. If it also audits the next step, no state moves at all.
But the aggregator then knows its auditor, and 0.25% of all pairs collude. Options:

| Option | Why not |
|---|---|
| A new secret auditor in every step | 490 MB a step at 3 replicas |
| The old auditor sends the state ahead of time | The same bytes, and the uplink is the limit. A colluding old auditor also reveals the new one |
| Every replica keeps every state, and gets every contribution | 2.07 (n - 1) bits: 434 MB at 3 replicas against 357, and worse from there |
| Every replica keeps every state, and aggregators publish sums | A sum needs at least 4 bits where an update has 0.5, and joiners and referees need the states |
| Two standing auditors, of which a secret one checks | Both need the inputs to keep their states |
| A standing auditor and only the routine samples | A pair could save all its tiles, a sixth of the stage, before a sample finds one |
| **A standing auditor, and a new one for a secret share of the tiles** | Chosen |

One failed tile omits all tiles of its aggregator. If a share r is redrawn, a pair that forges k tiles therefore saves them with probability about (1 - r)^k.
When a forged tile is redrawn, the forger can withhold it, so every redrawn tile of an omitted aggregator stays an open check. The first version checked one random tile,
and in a simulated attack none of 22 exposed forgeries was flagged. A pair therefore saves about 1 / r forged tiles before its flag: 8 of 960 at 6 replicas. r spends an eighth of the averaging bytes, which was the budget of the required backups.

The first idea was to redraw each tile independently. An emulated stage has only 7 tiles, so some stage of 24 would then move a whole replica's states in every step.
Sharing one random number between the stages would have put those moves in the same steps, but a partner that is audited first would reveal it.
The redrawn tiles now fit a budget of bytes, with at least one tile. In an emulation no tile fits, which at first omitted 31 MB a step at 6 replicas.
The last tile is now rounded by the step's number, so an emulation moves all states in one step of eight.

A state used to be pushed, so a tile could move only to its backup's target, over several steps. Random auditors would have made balancing a random walk, and would have given all six tiles
of a crashed aggregator to one replica. A new aggregator now fetches the state while the contributions arrive. That also replaced the handover of a leaving replica.

## The sum: norm-bounded sketches

[The design](../docs/design/rounds.md#replays) has the rules. Without the norm bound, a sum times -100 passes, because the aggregator hides the difference in its own sketch.
Exact fingerprints and homomorphic hashes fail in the same way. Sampled rows do not work since contributions are rotated, and sampled columns miss local forgeries.

Changes from the prototype:

- **The sum has 9 bits instead of bfloat16's 16.** That moves the break-even from 9 replicas to 6. One scale for each row was the first choice, but one colluder's spike could then raise the rounding
  error above any tolerance, and force the opening of all inputs. With a scale for 64 values, the error is at most 3.1%, and 0.7% on real sums (99th percentile 1.0%).
  The tolerance was first 4%, to cover that worst case. But no check ever finds a forgery within it, and the optimizer amplifies a persistent one: with 3.2% of rank 1,
  a tile's total update had a cosine of 0.24 to 0.41 with the forger's pattern after 60 simulated steps. It is now 1.5%, and a rare worse sum opens all its inputs.
  Synthetic sums with outlier columns exceeded that (1.7%), so 32 values now share a scale (1.2%). A shift of 1.2% still gives a cosine of 0.29, which is inherent in 8-bit sums.
- **Each aggregator gets its own seed when it reports,** so no slow one delays the others' proofs. A seed hashed from the commitment would save a round trip, but a forger could grind it:
  a sparse forgery of 1.5 times the bound passes 18 of 10,000 seeds.
- **A contributor signs the RMS of its input, and the sketch before clipping.** The auditor derives the median clip of a vocabulary tile from those, so nothing is announced with the seed.
- **Any tile is viewed as 128 rows,** so one projection serves gains, vocabulary tiles and small models.
- **The aggregator waits for a sketch as long as the input's upload would take,** so a silent contributor costs at most twice the cheaper choice.

A 4-bit whitened sum would save 70 MB more at 6 replicas. It was not built: its error has no bound, so the tolerance would be about 15%, and it adds a sixteenth to the contributions' noise.

A sketch of a 128 x 5,888 tile takes 6 ms, after 9 ms to decode the input, on one busy core (measured). That is 16 core-seconds a step, about what the replay from inputs took.

## Attacks on the first version

Someone who had not designed it reproduced each of these in simulation. The tolerance and the choice of checked tiles are described above.

| Attack or fault | Change |
|---|---|
| A repeated round had the same inputs and state under a new seed, so an honest aggregator lost its new proof | The evidence is keyed by the proof too |
| A standing auditor reported after its attempt had expired, while its partner stalled the referee. Every save took four times as long | An expired attempt is final |
| An aggregator listed only its own forged input | A tile with under half the median's contributors is omitted |
| An auditor reports just before its attempt expires, which doubles a save at 6 replicas | None; it is a known issue |

## A round of 167 replicas

`benchmarks/averaging/one_machine.sh 167 --memoized --departure-times-s`, on one machine with 32 cores (measured). Each replica is a process that sends the real bytes of the 960 tiles.
Repeated computations sleep for their measured time. The round ends when every replica has all tiles and every tile has passed; it has no storage proofs, referee or sampled checks.

| Commit | Links | Verification over averaging bytes | Time over those bytes at the uplink's rate |
|---|---|---|---|
| e9fc81df, second round | 40 Mbps | 5.8% | 1.89 |
| 9b98d4ba, `--time-scale 2.5` | 16 Mbps | 7.7% | 1.38 |
| The same, another seed | 16 Mbps | No result | Over 1.4: it was stopped after 225 s with its start-up |

The bytes meet the target of 10%. The time misses that of 1.25, but every run saturated the machine, which has a fifth of a core for each replica. So it is not known for real machines.

In the second row, two thirds of the aggregators reported within 137 s, and the rest after 147 s. The suspected cause is in `Contributor`: the requests for sketches of early aggregators
share a queue with its remaining encodings, so a late contributor falls further behind. [wide-rounds.md](wide-rounds.md) has the measurements.

## The loss after 1,000 steps

All figures are emulated, with 20 replicas a stage, the bits of `20b`, a tolerance of 4% and 64 values for each scale. One replica of 20 colludes, aggregates one tile in 20, and is never flagged.
Each figure is the difference in nats from exact sums with the same seed.

| Variant | Production code, 2 stages (`benchmarks.convergence.sketches`) | C++ emulator, 4 stages (`benchmarks/alternatives/sketch_colluders.patch`) |
|---|---|---|
| Quantized sums | +0.002, -0.029 | +0.013 ± 0.008 (standard error, 10 seeds) |
| Also colluders that oppose their tiles' sums at the sketches' bound | -0.024, +0.190 | +0.020 ± 0.007 (10 seeds) |
| Only forged contributions to every tile, as 0.5.0 allows too | Not run | +0.103, +0.115 |
| Both attacks | +0.408 | +0.137 |

The guess that equal seeds would give equal trajectories was wrong: any change of bits moves the loss by about 0.025, so these runs cannot resolve the targets of 0.01 and 0.02.
Quantizing a sum adds under a thousandth of the variance that the contributions' codec adds, so its true cost should be far below 0.01. The colluders are at or above their target.
Their damage is probably in tiles whose honest sum is smaller than one clip bound, such as those of rare tokens, where they reverse it. A fixed pattern may do more harm than opposition, and was not run.
Tighter clip bounds would limit both attacks; tighter sketches would not, since a forged contribution needs none.

None of 84,346 real inputs was opened in the two runs with quantized sums, of which 46,228 belonged to tiles of the vocabulary.

## Withheld sketches

The limit for straggling replays at first ignored their bytes. Colluders that withhold their sketches from one aggregator make it open their inputs, and 5% of a stage of 300 are 15 inputs, which are several times a sum.
In the simulator, with 15 opened inputs in a stage of 16, the honest aggregator was suspended at once. The limit now grows with the bytes, in which at most 5% of the inputs count.
The aggregator keeps its tiles and its duty, and those saves take 5.5 and 6.3 s instead of 4.1 (`tests/testbed/test_withheld_sketches.py`, on a clock that runs 12 times faster).
The price is that an aggregator can claim that many opened inputs, and use their time. Omitting its tiles instead was the faster save, but let colluders choose who aggregates.

## The rules of 0.6.0

No tile is saved before an **auditor** has checked its sum and replayed its optimizer, whatever `audit_rate` is. Like any check, a replay goes to one replica, and then to a referee.
An attempt gets the time of its aggregator's remaining upload at half the median uplink, or twice the median attempt if that is longer. It also gets the phase's timeout while half of the replays or more are open. An overdue one is cancelled, and its late result is ignored.
If the open replays have at most an eighth of the stage, a replica and [then the referee](bugs/0.6-full-1-partition-penalizes-honest-aggregators.md) each get twice the median attempt, scaled by its bytes over those of the median replay.
An auditor or aggregator whose replays pass a fifth of a round after the median one loses that duty after three to six steps, whose saves it can nearly double.

If a tile fails, its aggregator leaves, or the referee's attempt is late, the result is revised without that aggregator's tiles, and those with a new auditor stay open checks.
The round waits for the referee instead if several aggregators with most of its tiles would be lost.

The auditor downloads the tile's inputs, except its own, unless sketches save each aggregator at least 1 MiB. With `20b`, they do from 6 contributors on:

1. The aggregator quantizes its sum to 8 bits, and runs the optimizer on that. It signs the hashes of the inputs, the sum, the published tile and the next state.
2. The supervisor then gives it a random seed. Each contributor signs the RMS of its input, and a **sketch**: a seeded projection to 512 numbers, which is linear and preserves norms.
3. The aggregator **opens** each input whose sketch is late, false or too large, by serving the input itself. It syncs this proof, and signs its hash. It also reports one false sketch, whose signer is then checked.
4. Only now are the auditors assigned. Each clipped sketch must be within 1.25 times its clip bound, and together they must be within 1.5% of the sum's sketch. If every input is opened, the sum must be exact.

An aggregator runs that check itself before it signs, so no contributor can frame it. Without a proof, its tiles are omitted. The check of a contribution recomputes the sketch.
