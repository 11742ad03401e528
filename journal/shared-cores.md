# 1,008 workers on 32 cores

**Problem.** `scenarios/scale/overload_1000.toml` saved a step every 30 s. The goal is 15 s. Figures are measured unless labelled otherwise.
Local runs had 4 cores, shared with other jobs, and one run each. [The benchmarks](../docs/benchmarks.md#an-overloaded-machine) have the full size.

## Where the time goes

120 `tiny` workers in 24 stages, sampled by a timer of CPU time in every thread. A hop took 39 ms, since every wake-up finds cold caches.

| Share of the workers' CPU time, % | |
|---|---|
| The passes: kernels 18, codecs 10 | 29 |
| Replays of audits, while keys are new | 16 |
| Writing and syncing evidence | 9 |
| The event loop, without that; no function has over 2 | 36 |
| Updates, rounds, screens and threads | 10 |

**The limit.** With only its passes, 11 ms a hop, the machine would carry 120 microbatches a second. Their round trip is 3.1 s, nearly all in links, so 370 in flight would fill it, and a step would take 2 s.
At 39 ms it carries 34 a second, and 105 fill it. The formula below gave at least 1,008.

**So the workers mostly waited, for each other.** I had expected to halve a hop's cost. But by Little's law, the round trip is the window over the throughput, and the window was ten times too large.
The smallest window is the capacity times the path's time, and both come from the wall time of passes. Their product is the number of workers, however few cores those share. The delays of links and syncs also grew with the load, and doubled it.

## The window

A replica now reports the share of its passes' duration that it waited for a core, and the first stage's median shrinks the smallest window. 90 s of the 120 workers:

| Variant | Window | Round trip, s | Steps | Tokens/s | Held-out loss |
|---|---|---|---|---|---|
| Before; the sampler crashed five workers | 135 to 378 | 42 | 3 | 455 | 3.99 |
| Passes count with their CPU time, and links with their shortest delay | 17 to 29 | 41 | 3 | 1,603 | 4.02 |
| Also the start-up window below | 49 to 67 | 18 | 4 | 947 | 3.34 |
| **The whole smallest window times the share not waited, and that start-up** | 18 to 27 | 12 | 7 | 1,578 | 2.87 |

- **The second row failed because of the start.** Until the supervisor has measured every stage, each first-stage replica had 26 microbatches in flight. They entered within seconds, and took 40 s to return.
  They now enter a round trip to the supervisor apart, and that window shrinks by the same share.
- **The third row is the correct Little's law, and still overloads.** Its capacity was six times the throughput, because passes are under a third of the work that shares the cores.
- The last rule is lower than Little's law where other programs cause the wait. It applies only while steps exceed both the critical batch and three quarters of `step_interval_s`, so it does not change `20b`.
- A limit from the delivered rate, as in BBR, was not built. It is feedback with a lag of two round trips, which [failed before](window.md#options).

With 96 workers in three stages on 3 cores, steps then took 8 to 9 s, after a first two of 14 and 22 s. Before, 126 workers on 4 cores had failed rounds, and saved two steps in 70 s.

## At full size

The comparison with 0.5.0 includes every other change of this release. Other tenants slowed two runs of 0.5.0, so its second run is the fair control.

| | 0.5.0, second run | 3e6edcce, three runs |
|---|---|---|
| First step; longest later one, s | 51; 54 | 28, 36, 46; 14, 31, 45 |
| Median round trip; median save, s | 28; 16 | 10, 11, 11; 5.8, 7.1, 9.4 |
| Failed rounds | 2 | 0 |
| Honest hops unpaid, % | 27 | 1.5, 1.5, 3.5 |
| Cores of the workers | 31 | 28, 26, 29 |
| CPU seconds in passes; audits; event loops | 1,493; 1,047; 1,957 | 1,585, 1,434, 1,473; 553, 620, 804; 1,960, 1,904, 2,083 |

The round trip is now steady, and the long steps are long saves, of up to 44 s. **I did not find their cause.** The third run lost almost no time to other tenants, and its refused claims show that a stage changed its supervisor.

## What stands in the way

The event loops still take more CPU time than the passes. The first two steps wait for the first gradients, for the handshakes and for audits of every update. Later steps follow from 39 ms a hop, whose profile is flat:

| Option | Gain | Why not |
|---|---|---|
| A client that verifies certificates itself, and so sends no authority's certificate | 1.5 to 1.2 ms a handshake | Too little for a second verifier. OpenSSL 3.0 spends the rest on decoding and verifying keys |
| OpenSSL's default groups instead of P-256 | None: 4.6 ms | |
| One appended file for evidence, with one sync instead of two | About 6% (estimated) | Bundles are deleted one by one, and the testbed's power cuts truncate whole files |
| Audits with recorded passes | About 5% (estimated) | An audit also tests the recording |
| Sweeps that skip idle connections | 1 to 4% (estimated) | Every path that arms a timeout would have to wake its connection |

A worker on an unshaped link also wakes 20 times a second for its pacer, even when idle. I did not change or measure that.
