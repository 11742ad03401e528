# When updates close, steps are cut and rounds time out

**Problem.** Three timers were tuned on 4 stages, where a round trip is about as long as the minimum step interval. In
24 stages it is seven times longer. All figures are measured, on `tiny` in 24 stages.

| Symptom | Where | Cause |
|---|---|---|
| Hops refused as stale rose from 9,159 to 77,066 | 4,008 workers, after updates were made rarer during a late save | The longer period could skip the update just before a cut. Its hops had been accepted for that cut, and one stale hop voids a whole update |
| Steps alternated between 8 s and 2 s for the first minute, and between 26 s and 5 s on one overloaded machine | 72 and 1,008 workers | The smoothed interval starts at 1 s and grows by at most 30% a step, and only on the long steps |
| Rounds failed with "most tiles missed their deadline", and were redone with the same timeout | 1,008 workers on 28 cores | The timeout was a constant: 5 s plus the round's bytes at 10 Mbps. A stage that is slower than that could never save |

## Changes

1. The time of the last lodge before a cut is never skipped (`worker/update_schedule.py`).
2. For the first three steps, the interval is at least the measured return time divided by K.
3. A round's timeout grows by half after each timeout, to at most 16 times. After a success it shrinks to twice the
   round's duration. A redo for a flag or a departure leaves it alone.

72 workers on 5 cores, 100 s, three alternating runs of each version:

| Version | Goodput, tokens/s | Steps, of about 17, whose gap differs by over 25% from the one before | Final loss |
|---|---|---|---|
| Before | 12,124; 11,049; 11,418 | 10; 9; 11 | 2.37; 2.35; 2.38 |
| Change 1 | 12,738; 13,035; 10,783 | 9; 8; 10 | 2.35; 2.32; 2.36 |
| All three | 12,687; 12,749; 11,724 | 7; 3; 3 | 2.37; 2.34; 2.41 |

At this size the goodput differences are within the noise, and stale hops are under 0.3% in every version, so the table
shows only that the steps become even sooner. No round timed out here; change 3 has a unit test.
[scale.md](scale.md) has the effect at 1,000 and 4,000 workers.

## How long a cutoff waits

A cutoff waits for the gradients of the oldest valid version. It waited 1.1 times the 98th percentile of their delays, so
a few slow paths set the step. It now waits for the 95th percentile, and first-stage replicas renew their leases at a commit.

On the emulated 20B run (simulated, one seed), the 98th percentile gave steps of 177 s and a loss of 2.24, and the 90th 165 s and
2.18. On `peer.toml`'s shape the 90th left 1.8% of hops without their pair, against 0.1% in 0.2.0 (measured). The 95th is a
compromise. With it, 1.3% of honest hops on `peer.toml` are unpaid, against 0.3% in 0.2.0 (measured, three pairs).

## Not chosen

- **The return time as a permanent floor of the interval.** After an outage that estimate triples for a few steps, and
  the interval also sets audit and suspension timeouts.
- **A round timeout from the members' reported upload rates.** The reports are untrusted, and do not cover a busy CPU.
