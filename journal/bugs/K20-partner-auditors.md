# Partner auditors are paid without a replay (open)

**Found by** the [second review of the trust boundary](../trust-review.md#the-second-review).

**How it showed.** A subject gives its witness to a partner that audits it. Two partners can also pass a new key's forged first update, for one key in 140 (arithmetic). In a simulated stage of three partners, forged updates passed.

**Cause.** Auditors are peers, and a new key has no escrow to lose.

**Why no witness helps.** The subject has every intermediate value of the replay. It can therefore compute any proof of a replay for its partner, even one that depends on the auditor's key or on a challenge.
Only a verifier of the lab excludes partners, and audits take at least 2% of the swarm's compute, which is 80 desktops of 4,000. In 2,000 checks at one supervisor, a partner among 20 eligible auditors was paid for 98.

**Failed attempt.** The referee checked each key's first sampled update. The test below then passed. In a simulation of 51 keys with the hop times of `20b`, the first updates that the referee replayed had 169 hops, which is 34 s of one desktop for each key.
A referee replays one such stage at a time. By that figure, 4,000 keys would queue for 38 hours, and the 300 new keys an hour that `plan` assumes would occupy 2.8 referees.
With fewer, the queue grows without bound. A waiting node cannot drain, and loses its escrow if it leaves for good, so this would void far more honest credit than the forgers gain.

**Second failed attempt.** The referee gave a new key's second audit only while it had no other check of that stage, which bounds the queue. In a simulation of `20b`, it audited the first update of 11 of 24 keys,
and the test below still failed. Partners can also keep it busy by serving one check slowly.

**Test.** `test_partners_cannot_pass_each_others_forged_updates` in `tests/known_bugs/test_sampling_limits.py`, an expected failure.
