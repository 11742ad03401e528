# A replica that restarted quickly got no substitute

**Found by** reading the code during [the fix of scale-2](0.6-scale-2-refused-repair-is-final.md).

**How it showed.** If a replica restarted and registered again before a gradient returned to it, every earlier stage dropped its hop of that microbatch after seven refused repairs.

**Cause.** The supervisor refuses a substitute while it hears the original replica, so that two neighbours cannot take an honest hop. It took a session for proof that the replica holds the hop.

**Fix.** With such a refusal, the supervisor sends the original a `QueryHop`. A replica that neither holds the hop nor has its backward pass answers with `ReleaseHop`, and the predecessor's next repair is granted.

| Not chosen | Why |
|---|---|
| Compare the incarnation with the grant's version | A step is too coarse: neighbours could take the hops of any recently started worker |
| The restarted replica repeats its own hop | Its update would lack the forward receipt, which is what a forger wants |
| A signed release in the reply to `CheckHop` | The predecessor may know only the former address |

A cheater can release a hop that it has forwarded. It earns nothing for it, and [can do so only at the start of a session](0.6-v-hops-1-released-hops-go-unreported.md).

**Cost.** Two small messages, and one refused repair, which delays the gradient by 3 s.

**Tests.** `tests/worker/test_restarts_on_a_path.py`, and `tests/testbed/test_restarted_replica.py` with whole workers in the simulator.

**What remains.** A substitute that fails after its grant gets no second one.
