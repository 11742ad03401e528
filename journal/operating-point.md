# How many microbatches to keep in flight

**Problem.** 0.2.0 grew the window until a microbatch queued for 4 times its service time, which maximizes goodput. On
`scale_model.toml`, `queue_factor = 1` reached a lower loss (1.263 against 1.346, measured) with 35% less goodput, because it
made twice the steps. A fixed factor is wrong elsewhere: where links limit a swarm, a small one leaves them idle.

## Choice

The first stage's supervisor maximizes `goodput ** exponent / delay`, where the delay is a round trip and a save. If queueing
time grows like `u / (1 - u)` with the utilization `u` of the busiest stage, the maximum is where queueing is
`exponent * (1 - u)` of the delay. Both sides are medians that supervisors already have, so the controller needs no search.

Simulated as in [round-trip.md](round-trip.md), with all three mechanisms. Pairs are two seeds.

| Window | Tokens/s | Median round trip, s | Loss |
|---|---|---|---|
| Exponent 1 | 2,447; 2,510 | 127; 130 | 2.22; 2.21 |
| Exponent 1.5 | 2,654; 2,690 | 155; 161 | 2.20; 2.19 |
| **Exponent 2.5** | 2,821; 2,854 | 186; 201 | 2.18; 2.21 |
| Exponent 4 | 3,023 | 246 | 2.21 |
| `queue_factor = 0.6` | 3,082 | 246 | 2.20 |
| `queue_factor = 0.9` | 3,287 | 340 | 2.29 |

The optimum is flat: only the last row differs by more than the seeds do. The default gives up a quarter of 0.2.0's
goodput of 3,753 tokens/s. These runs have about 40 steps; a long run tolerates larger steps, and may prefer a larger window.

## Short passes (measured)

Each swarm had 11 two-core machines. "New" includes all other changes since 0.2.0, so the differences are not the controller's alone.

| Scenario | Version | Duration, s | Tokens/s | Median round trip, s | Final loss |
|---|---|---|---|---|---|
| `scale_model.toml`, one run each | 0.2.0 | 480 | 7,193 | 8.8 | 1.49 |
| | New | 240 | 4,669 | 6.7 | 1.68 |
| | New, deferred gradients and notices | 240 | 2,980 | 6.6 | 1.69 |
| | New, `queue_factor = 1` | 240 | 3,245 | 4.4 | 1.60 |
| | New, `queue_factor = 0.5` | 240 | 2,133 | 3.6 | 1.64 |
| `peer.toml`, three pairs | 0.2.0 | 150 | 43,625; 43,218; 44,604 | 0.9 | 1.064; 1.066; 1.078 |
| | New | 150 | 39,672; 37,498; 39,993 | 1.0-1.1 | 1.094; 1.101; 1.087 |

No variant reaches 0.2.0's loss on `scale_model.toml` in half its time. CPU pressure was 0.4 to 0.8, and there the automatic
window is too large: `queue_factor = 1` beats it. On `peer.toml` this build has 11% less goodput, for a cause that was not isolated.

## Wrong guesses

- **The round trip alone as the delay** chose about 44 microbatches for 192 workers. A step also waits for its save, which a smaller window does not shorten.
- **A smaller window always removes queueing.** Updates and audits delay hops at any window. With churn and cheaters, an
  early controller shrank the window to 22-24 and goodput to 1,200-1,500 tokens/s (simulated). The present one held 73 (measured).
  As a precaution its target is now at least 0.4 of the service time; that bound has not been measured.
- **Utilization for each worker.** Workers that share a core each looked idle, so the measure includes the wait for the core.
