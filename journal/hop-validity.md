# One set of validity rules for a microbatch

**Problem.** In 0.2.0 a worker's acceptance rules and the verifier's conviction rules were written separately, and both
trusted fields that nobody had signed. Three scripted cheaters showed it on local swarms of `tiny`.

| Cheater | 0.2.0 (measured, two seeds) | Now (measured, one seed) |
|---|---|---|
| `oversized_repair` pads a self-signed receipt's path | 7 of 8 honest replicas flagged | None flagged; the sender is unwired within a step |
| `unknown_path_node` appends an unknown id to its gradient's path | Goodput fell by 99%; 68-70% of honest hops unpaid | 0.7% unpaid; unwired within 3 s, for twice as long each time |
| `padded_update` lists batches that it never computed | 1,280 invented hops were paid | None; each such update is an offense |

The common cause was that a gradient's path could be any extension of its grant's, so that substitutes could append themselves.

## Options

| Question | Option | Result |
|---|---|---|
| Who may be on a path | Bound the suffix's length and look its ids up | Rejected: workers have no roster, and a known but innocent id still voids updates at its next flag |
| | A chain of signatures, one a hop | Rejected: 24 verifications a claim (about 1.4 ms, projected), and adjacent colluders can still rewrite it |
| | **The path equals the grant's; a substitute gets an amended grant** | One comparison. It replaces the request for a public key, so a repair takes no longer |
| Grants at admission | Verify their signatures | About 60 us a hop: a core at 4,000 workers of `tiny` (projected) |
| | **A keyed hash inside the signed grant** | A few microseconds. Workers check the signature, which covers the hash |
| Who may send an activation | Tell each receiver its predecessors | Rejected: another supervisor owns that wiring, so its changes would race with the traffic |
| | **A signed permit that travels with it** | Verified once and cached. It also fixes the address to which gradients return |
| The window's input | Sums of queue and service times along the path | Any replica could rewrite them, and with 5% cheaters 70% of the paths of 24 stages have one |
| | **Each supervisor's medians** | One controller in the first stage's supervisor; 1 to 2 s slower to react |

A false id in the middle of a forward path cannot be attributed by the node that finds it. The claim is refused, and the
loss is attributed as a dropped microbatch is: the cheater's predecessors lose everything through it, and all other
nodes lose evenly through all their successors. Dropping, delaying and lowering the version share that one mechanism.

## Faults found while writing the rules

- A replayed activation and gradient made an honest replica accumulate a batch twice, for which admission refused its whole update. Replicas now remember recent leases.
- Two colluding neighbours could have an honest substitute repeat an honest replica's batch, with the same effect. A supervisor now grants a repair only if the original has no live session and has not submitted the batch.
- An id that was already on the path was not appended, so a cheater could make a later honest node sign a short path.
- An abort that claimed to be a probe cost its sender nothing.
- A lowered version lengthened the first stage's return time, and with it every step.
- A refusal of a duplicate counted as a failure, so a cheater could make honest nodes avoid each other.

Wrong guess: that the new controller could jump to the window that reported capacities imply. With 16 workers on 4
cores that overshot by half and raised the round trip from 0.8 to 1.3 s for 5 s, so it grows by at most half in one adjustment.
