# K13: no check could find a sum that its aggregator had shifted

**Found by** [the attacks on tiles](../tile-attacks.md), as the strategy `tolerated_shift`.

**How it showed.** An aggregator added a fixed pattern of 1.2% to each of its sums, in every step, and was never flagged, even at `audit_rate = 1`. The optimizer amplifies such a pattern.

**Cause.** Sketches prove a sum only within a tolerance, which must cover its rounding. A later check had no more than the same sketches, since the aggregator discards the inputs that it does not open.

**Fix.** A proof that opens every input was already compared exactly, but the aggregator chose when to give one. The supervisor now draws each tile at `audit_rate`, after its statement is signed, and names at most one of an aggregator's with the seed.
That proof must open every input. The supervisor sees this from the proof's root, so no statement, verifier or stored format changes. The same comparison finds a shift that hides in partners' sketches.
An aggregator that does not prove that tile loses its tiles and its duty, also if it leaves the round.

| Other option | Why not |
|---|---|
| A lower tolerance | Honest sums are rounded by up to 1.3% |
| Keep all inputs, and make the logged checks of tiles exact | About 200 MB more to sync in each round of `20b`. The replay's honest auditor would also have attested a statement that is then false |
| Draw whole steps | One colluder would tell the others, before they sign |

**Result** (simulated, eight seeds, six replicas with five or six tiles each, `audit_rate = 0.02`). The shifter was flagged after 1, 2, 2, 4, 6, 8, 20 and 27 steps, and no other node was.

**Cost.** The opened inputs are at most `audit_rate` of the contributions' bytes. With 167 replicas of `20b`, about 18 of 160 aggregators upload 38 MB more in a round, and their replays get that time (computed).
In two simulated stages of 40 with the costs of `20b`, a save took 54 to 60 s instead of 47 to 52, a step 161.7 s instead of 161.4, and the goodput fell by 0.9% (one run of five steps each). Its 47 exact sums cost no tile and no penalty.
Eight stages of the simulated pilot saved nine steps either way. Their goodput was 6% lower, in one run each; the one long save of that run was in a stage without an exact sum.

**Tests.** `tests/testbed/test_exact_sum_cases.py`, with the former expected failure, and `test_aggregator_opens_the_inputs_of_its_sampled_tile_or_loses_its_duty`.
`test_forgery_within_the_bound_is_found_only_by_the_check_of_a_contribution` now turns the exact sums off, since they would find its forgery first; its assertions are unchanged.

**What remains.** A shift is now a sampled forgery like [the others](K9-unsampled-forgeries.md), so it is saved until it is drawn. A forger that then withholds its proof is suspended, for twice as long each time, and is not flagged. The loss over 1,000 steps was not measured again.
