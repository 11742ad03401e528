# Contributions that hops make late

**Problem.** In a [mixed fleet](mixed-fleets.md#the-result), the replicas with the most hops delivered parts of their contributions after the tiles had closed.

## The cause

I simulated `scenarios/emulated_fleet.toml` with 3 stages of 14, and recorded what each late replica's uplink sent while it contributed. The suspected fetches of optimizer states were rarely there. Instead:

- **Hops come in bursts.** The plan leaves them their mean share of the uplink, and in many a minute they took more.
- **A reduced contribution had the priority of fetches,** so that hops could not starve it. Its sender's own publications therefore overtook it, for up to 14 of 47 s. With real bytes, the sender's window prevents most of that.

## Options

| Option | Result |
|---|---|
| Fetches get no share while hops and a contribution wait | Tried first. It addresses neither cause, and delays the states that aggregators wait for |
| A fixed share for contributions | It delays hops even when the contribution is early |
| Sending a late tile again with a higher priority | A tile that has just left would be sent twice |
| Lowering the priority of new tensors | A queued segment would be overtaken by its successors, and wait for the whole round |
| **Contributions overtake hops only while they are behind a steady pace** | Chosen. It replaces the priority of reduced contributions |

Simulated, 1,700 emulated seconds, seeds 1, 2 and 3:

| | Hops not delivered, % | Seconds a step | Delivered hops a second, in all stages |
|---|---|---|---|
| Before | 4.7, 2.2, 2.5 | 202, 183, 199 | 7.6, 6.1, 6.8 |
| After | 0.03, 0.10, 0.19 | 192, 175, 181 | 7.0, 6.4, 6.6 |

Steps are 4 to 9% shorter, and nearly every hop is saved and paid in full. **No gain in goodput is shown:** the hops now wait instead, and the seeds differ by more than the change.

**This choice halved the goodput of 24 stages,** which three could not show. A late contribution now [takes only half of the uplink](client-configuration.md#a-late-contribution-stopped-the-pipeline).
