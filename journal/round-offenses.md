# Damage to a round must cost its author

**Problem.** In 0.2.0 one aggregator that reported its tiles and sent them to nobody (`withhold_tiles`) stopped the run
for good: the round was redone, it was chosen again, and reconnecting cleared every penalty. A false `TilesMissing`, a
false weights root and a false heartbeat were as free. None of these leaves evidence that a referee can replay.

## What the supervisor may believe

| Option | Decision |
|---|---|
| Flag on a peer's report | Two colluders could take an honest node's credit |
| Bar both the reporter and the reported | Kept only for isolated omissions, and only after three of them. Alone, it lets one liar bar a whole stage |
| Act when two replicas and over a third of the stage report the same | Chosen. Dishonest replicas are about 5% |
| Relay tiles through the supervisor, so that it sees who withholds | Puts the stage's averaging bytes on the lab's link |

Since a report proves nothing, an offense costs duties and never credit. Penalties are in the log, double on repetition
and pass to the account's new keys. What a slow link can also cause counts only when it repeats, and bars at most a
quarter of a stage: some replica is always the slowest, so barring it would cascade.

## Repair instead of a redo

A redo sends every contribution again. The supervisor instead revises the result without the failed aggregator's tiles,
which get a zero update and keep their state. Replicas hold all other tiles already, so a revision costs one round trip
and one write. With `withhold_tiles`, a swarm saved 42 steps and its longest gap was 3.4 s (measured, one run).

## Waits

Fixed waits do not fit steps of very different lengths. The grace period follows twice the median aggregator's time,
between 0.15 and 0.8 s, and doubles after an omission. A middle stage's round then takes 1.12 s where its uplink needs
0.91 s (simulated, `emulated_20b.toml`).

Two wrong guesses, both found by the seeded search:

- The supervisor's deadline could precede that of an honest aggregator that waited for an invalid contribution. A refused
  contribution now counts as lost at once, and `TilesDue` tells aggregators to close their tiles first.
- A partition of the lab penalized every aggregator, and their states were reset though all copies were intact. When half
  of a stage is barred, barred replicas now keep a tile for the round that hands it over.

A silence limit that ignored the tile size redid one stage's round 16 times in a row on a busy uplink (measured). It now
scales with the largest tile, and backs off. At the real `20b` size an honest aggregator was still reported, probably because
activations overtook its tiles, so the limit also covers one hop's tensors. That was not measured again.

## One validity rule

`verification/round_rules.py` decides whether a contribution, a published tile or an aggregate is valid, for receivers and
verifiers alike. Otherwise a message that one accepts and the other refuses flags an honest node.

## Holders

Three holders must differ in observed network (IPv4 address or IPv6 /64), and in account unless the invite is trusted.
Counting networks and accounts separately is not enough: the three must be a matching between them.

## What is still free

An aggregator that held complete tiles until `TilesDue` lengthened every save from 0.93 to 1.60 s (simulated), so that now
counts as late. A replica may be late by less than that in every round, and an aggregator may omit up to a tenth of the
contributions at the price of not aggregating.

## The penalties of 0.3.0

These cost duties, never credit. Penalties are in the log, and double on repetition. "Repeated" means three times, less a
quarter for each round without it; at most a quarter of a stage is barred that way.

| A replica | The round | It loses |
|---|---|---|
| Misses its deadline as an aggregator, leaves meanwhile, or omits most contributions | Continues | Aggregating |
| Withholds its tiles or publishes invalid ones, as over a third of the replicas report | Drops those tiles from its result | Aggregating |
| Repeatedly publishes late, omits the contributions of several replicas, or sends or accepts no backup | Continues | Aggregating |
| Is in repeated omissions with one other replica; either may cause them | That aggregator stops waiting for it | Nothing |
| Repeatedly registers again, unless a third of the stage does | Continues or is redone | Aggregating, being a holder and its wiring |
| Repeatedly contributes too late for over a third of the aggregators, or for many in turn | Waits one grace period | Its wiring |
| Repeatedly reports tiles as missing that the others have, or ignores a challenge | Challenges another replica | Being a holder |
| Reports another weights root than the majority | Continues | Aggregating and being a holder |
| Sends a false storage proof, or an invalid message to its supervisor | Refuses it | All duties |

In the pipeline, each sender signs its path and its successor, and the last stage's claim shows those signatures.

| A replica | It loses |
|---|---|
| Sends a peer an invalid message | That peer as a successor. All duties, if it signed an impossible receipt or most of its successors report it |
| Alters a path | All duties. One claim in eight is verified, and any with an impossible node |
| Drops or delays microbatches, as most of its predecessors report, or saves batches that they never save | Its wiring |
| Repeatedly sends microbatches to several successors, over half of them in all | Its wiring |

The step interval and the choice of aggregators use medians of heartbeats, and only once a third of the stage has reported.
