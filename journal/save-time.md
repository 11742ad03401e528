# From a cutoff to its commit

**Problem.** A save took about 170 emulated seconds on `emulated_20b.toml`. A step lasts about half of a gradient's return
time plus half of the save time, so this made it 286 s. The simulator showed 100 s and could not explain the rest.

## The roofline

A replica of a middle stage uploads 7/8 of its contribution, and its own tiles to seven others, at 5 MB/s.

| | 2 + 1 bits | 1 + 0.5 bits |
|---|---|---|
| Contribution | 37 s | 18 s |
| Publication to all seven; to the four that complete a majority | 18; 10 s | 9; 5 s |
| Until the commit, on an idle uplink | 47 s | 23 s |
| Beside the hops of a fast machine, which take a seventh of its uplink | 55 s | 27 s |

Storage proofs take a round trip, and screens end before the round does. Neither was on the critical path.

## Where the time went

Fetches for audits, screens and joiners were 30 to 45% of all uploads, and the transport gave them up to 5/9 of an uplink
during a round. The simulator's uplink had strict priorities. With a fluid model of the real shares it shows 172 s.

Simulated: 4 stages of 8 without faults, one seed, 12 to 24 steps, medians in emulated seconds. Each row adds one change.

| Change | Result announced | Save |
|---|---|---|
| Before | 89 | 172 |
| *The emulation* charges an end stage at its `20b` size. It had charged 158% of it | 87 | 149 |
| `BULK` gets 1/17 of the uplink while averaging waits, instead of 1/3 | 55 | 92 |
| Tiles go to a majority first, and contributions to the busiest aggregators first | 55 | 85 |
| The same in 24 stages | 55 | 92 |
| [1 + 0.5 bits](averaging-bits.md), in 24 stages | 35 | 53 |

- **The share of `BULK`.** I first lowered only its share of the averaging bytes, to an eighth (172 to 149 s). It still
  earned half of every tensor's and screen's bytes, so the share now depends on whether averaging is waiting. A strict priority
  had [made audits time out](real-20b-swarm.md).
- **A majority first.** A commit needs a majority to agree on the root, and three holders. The supervisor names the fastest
  60%, with three hosts among them. The others receive their tiles around the commit, and wait longer before they fetch.
  One order for all aggregators would overload the first receiver's downlink, so the order within each group is random.
- **Hashing the candidate step** took 1.9 to 4.1 s on one core at `20b` (measured), after the last tile. It now uses all threads.

## What remains of 53 s

`tiny` has 7 tiles a stage where `20b` has 960, and the emulation scales each by the stage's bytes.

| Part | Seconds | At the real size |
|---|---|---|
| Contribution, beside hops and bulk transfers | 23 | The same |
| The update tile of each screen, charged at 30 MB | 12 | 0.4 MB |
| Publication by the owner of a tile that is 22% of the stage | 12 | 6 |
| The slowest of 24 stages | 6 | The same |

I left these two overcharges: the link cannot tell a screen's tile from that of a tile check, whose charge is right.

## The slowest saves

An aggregator that left between its report and its publication cost 180 s, since replicas searched for a copy for three
silence timeouts. They now ask all sources at once and report after one. Such a report frames nobody. That case now takes 82 s:
in 12 stages with twice the churn, the median of 76 saves was 62 s and the slowest 83 s.

With the new bits, honest embedding and head tiles pointed away from their contributions in the second and third step
after a zero state (median cosine -0.07; block tiles had at least 0.08). Each alarm held a save for 480 s. Normalizing the
rows did not help (-0.10). Those tiles now get a check that does not hold the save.

One honest screen in 12,600 found an update tile outside the subspace of its 32 tokens, and the referee's replay of that
update held the save for 264 s. With 4,000 workers that would happen in every third step. A second hop of the update must now
confirm such an alarm, which doubles the 3% of random tiles that a screen misses (arithmetic).

A flag still redoes the round after the replicas have repeated their valid hops, so its save takes about three times the median.

## Not built

- Overlapping two rounds. They share the uplink, which is the limit.
- Sending contributions before the cutoff. Each local update would travel alone, with four times the bytes.
- Relaying the publications of a busy aggregator. It would gain 6 s in the emulation, and 1 s at the real size (arithmetic).
