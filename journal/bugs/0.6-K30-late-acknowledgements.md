# K30: a late acknowledgement duplicated a microbatch, or lost it in silence

**Found by** the first run with the client's configuration at full size ([client-configuration.md](../client-configuration.md)), which dropped 18% of its hops without any fault.

**How it showed.** Of 1,606 traced microbatches, 319 sends were repeated to another successor although the first had forwarded its copy. 1,456 hops ended in `gradient_timeout`, two steps after their loss.
Most only waited for the next stage. The chains began in three ways:

| Chains | At their end | Cause |
|---|---|---|
| 94 | A sender with two attempts, whose second was aborted | It awaited the first attempt without asking, and had ignored that successor's abort or absence |
| 80 | A successor that dropped a partial activation | The timeout of the last segment's call had removed it from the uplink's queue. `CheckHop` then answered that the hop was held |
| 45 | A successor that had computed its gradient | Probably [scale-2](0.6-scale-2-refused-repair-is-final.md) |

A successor acknowledges after its forward pass, so a queue makes that call time out. One `CheckHop` with a fixed 1.5 s then decided that the successor was dead, while its supervisor allows 7.5 s in `20b`.

**Fix.** `CheckHop` answers "absent", "partial" or "complete", and a timeout is none of these.

- After "partial", the sender repeats the last segment, up to three times. The receiver acknowledges a second copy of it. Refusing the hop instead would discard three chunks in several stages.
- After an abort, a sender asks the successor of its previous attempt, and drops the hop at once if that lacks it. A failure of the second copy no longer ends a first one that lives.
- The check waits for 3/8 of `heartbeat_timeout_s`: 1.5 s by default, as before, and 5.6 s in `20b`.
- A gradient's sender retries only if it got no answer.

**Wrong guess.** I suspected that a timeout retires the connection, so that the check needs a new handshake. That holds only for relayed connections. The run has no record of why those checks failed, so it is not measured that 5.6 s suffice there.

**Not adopted.** A sender can also abort the copy at the successor that it abandons (`benchmarks/alternatives/aborted_copies.patch`). In [the simulation of scale-2](0.6-scale-2-refused-repair-is-final.md), that left 3.9, 1.7 and 4.6% of the hops unpaid, against 2.1, 2.3 and 5.3%.
Aborting a copy that has been forwarded would let any replica waste the later stages' work without blame.

**Cost.** In `20b`, a microbatch that was sent to a replica without power is routed again 4 s later, and a repair starts 8 s later. New microbatches avoid that replica as soon as before.

**Tests.** The last four of `tests/worker/test_repair.py`.
