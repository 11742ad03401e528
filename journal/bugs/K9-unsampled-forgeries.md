# Unsampled forgeries stay in the weights (open)

**Found by** the design itself, which listed it as a limit.

**How it shows.** A node scales its activations by less than a screen notices. Its hops are saved until a check samples one.

**Why no fix exists under sampling.** A forged statement and a true one differ only in the hash of a result, which only a replay compares. A tolerance cannot replace the replay, because a forger stays below it.
If a statement is saved unreplayed with some probability, then so is a forgery, and promise 1 forbids removing a saved step. Saving no forgery therefore needs a replay of every statement before its step, by a verifier that is
known to be honest. That repeats all of the swarm's compute, where the requirement is to check a sample. Deferring only the sampled updates would remove one forged update in 50.

**The bound.** The production sampler was run with 300 secrets, `audit_rate = 0.02` and updates of six hops. The table has the forged updates before the first sampled one.

| Forged | Mean | 99th percentile | Maximum |
|---|---|---|---|
| Every forward pass | 12.6 | 32 | 33, which is the limit of `4 / audit_rate` hops |
| Only the weight gradient | 47.8 | 199 | 297, without a limit |

Updates that are submitted during the check add to these. A node with little escrow is sampled sooner. The flag voids the escrow, and `ledger explain` names the steps to roll back.

**Test.** `test_no_forged_hop_is_saved` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
