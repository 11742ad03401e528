# Rounds on saturated machines, and the slowest saves and joins

## Honest aggregators missed their deadline

**Problem.** [The real swarm](real-20b-swarm.md) penalized honest aggregators six times. With 22 to 32 replicas on 4 busy
cores, [the benchmark](real-size-averaging.md) reached the round's deadline in every round. The causes differ.

**The queue of the side threads.** I examined four of the six cases. In three, the node published nothing until its own
contribution had almost left, 10 to 35 s after its peers had begun; the fourth published at half of their rate. Its disk
was nearly idle and it ran few passes, so my first guesses, a spill of evidence and a queue behind audits, were wrong.

Encoding, aggregation and state loads share three threads and one FIFO queue. A contributor queued its whole send window
there, about 45 tiles. While the uplink is the limit, that queue is empty. Once the CPU is the limit, it stays full, and each
of the aggregator's hundreds of sequential jobs waits for all of it. I inferred this from the counters and the code; the swarm was not rerun.

- A contributor now queues at most three encodings for its peers.
- An aggregator computes two tiles at a time, since one thread got half a core beside the passes.

**The timeout counted only bytes, and grew only after a failed round.** A round that reached it with over half of its tiles
succeeded, penalized the other aggregators and kept the timeout, so the next round did the same.

- The timeout now includes 1 s for each 10M parameters.
- If the median aggregator has less than a grace period to spare, the timeout grows by half. The unfinished aggregators are
  scored as late, so only a repetition costs their duty. A minority of aggregators cannot move that median.

Measured on a shared machine, in alternating runs of `python -m benchmarks.averaging` with `--busy` and no departures:

| | Before | After |
|---|---|---|
| 12 replicas on 2 cores and 24 on 4; 26M parameters, 10 Mbps: rounds that lost an aggregator's tiles | 3 of 12 | 0 of 12 |
| The same: contributions applied, mean and worst round | 97.4%; 82.9% | 99.3%; 96.4% |
| The same: mean time until the result | 8.2 s | 8.1 s |
| 4 replicas on 2 cores; 101M parameters, 400 Mbps: time until the result in 6 rounds, mean and range | 11.0; 8.6 to 14.2 s | 9.1; 8.6 to 9.7 s |

The changes were measured only together. The three lossy rounds ended at the old timeout, and the last row never reached it.
Apart from those three, rounds now omit slightly more late contributions (0.7% against 0.1%); I did not find why.

Not built: extending the deadline for an aggregator that reports progress, which lets a cheater delay rounds further, and
forgiving a first miss, which lets it zero its tiles in a fifth of the rounds. A node that is 50% later than the median still loses its duty.

## A barred aggregator failed every round of a step

Simulator seed 186 restarted one round for 120 s. The timeout rule above was the first suspect, but no round reached its
timeout, and the cheater was barred after its first invalid statement. It had dropped its backups, so it alone held the optimizer
states of many tiles. With one honest replica of four also barred, `assign_tiles` assumed an outage, in which barred holders
keep their tiles. That exemption, like the one for a handover, ends only with saved steps, and no step was saved.

An aggregator whose tiles are missing from three failed rounds of one step now loses both exemptions, and its tiles continue from
a backup or a zero state. A round that most replicas fail does not count. Seed 186 saves the step after three restarts, in 2 s (simulated).
Not built: a stricter outage threshold, which leaves the handover open, and a limit of one round, which discards states after one disconnect.

## A save with a flag

Simulated: 3 stages of `emulated_20b.toml` with six cheaters, two seeds. Means in emulated seconds, over the saves with one flag.
The median save takes 52 s.

| | Saves | Cutoff to alarm | Dispute | Wait for repeated passes | Second round | All |
|---|---|---|---|---|---|---|
| Today | 11 | 15 | 48 | 31 | 45 | 139 |
| `SALVAGE_STEPS` 0.2 instead of 0.6 | 12 | 18 | 71 | 16 | 46 | 150 |
| The referee's urgent fetches go before averaging | 9 | 18 | 32 | 28 | 56 | 134 |

**Neither change was kept, and the target of twice the median is still missed.** Both gains are within the noise of the
other parts. Missing pairs rose from 0.9 to 1.3% with the first. The second had one round of 167 s, which I did not trace.

The alarm, the wait and the second round alone take 1.75 times the median, so the dispute would have to leave the critical
path. That means redoing the rounds of all dependent stages at the alarm, and a false alarm would then cost as much as a flag.
Several flags in one save add up: five took 11 times the median.

## Joins

**Joiners without a hop.** The report counts every join that is incomplete when the run ends. In five short simulated runs with 13 such
joiners, 12 had started less than one ordinary join time before the end, and one was killed during its download.
One restarted worker stayed idle for 17 steps. It replaced a flagged cheater, whose account had lost the `wire` duty.
The two earlier runs with 3 and 4 such joiners were not kept, so I could not trace them.

**The p99 mixes two kinds of join.** Before the first snapshot a joiner needs only the seed and the updates. With
`snapshot_steps = 4`, the later joins took 14 to 28 s (as many emulated minutes), so the slowest was twice the fastest. They download 3.3 GB
from about seven uplinks, which rounds and audits already keep busy. [Coarse tiles](cheap-faults.md) are not the cause:
joins with 16 rows a tile took 17 and 20 s. No download failed or restarted. A long run has only the second kind, so expect 15 to 30 minutes with 8 replicas a stage (simulated).
