# A flag left expiring hops unpaid that only shared an update with an invalid one

**Found by** a review of [the runs with 4,008 workers](../client-configuration.md#waits-for-repeated-passes).

**Cause.** Since e003d376, a stage that kept most of its hops did not wait for its repeated passes. Up to half of its unsaved hops could then expire, instead of a tenth of a step's.
In those runs only the first stage had waited, so its volunteers bore the loss: about a tenth of their hops at 15 flags an hour (projected).

**Fix.** That rule is undone; `benchmarks/alternatives/no_salvage_wait.patch` has it. It had gained no goodput: 2,873 tokens a second against 2,876.
No way to have both was found: a repeated pass keeps its version, so it must enter the step that is being repeated, and a plan fixes its contributors.

**Cost.** With faults, the mean step of those runs was 169 s with the wait and 150 s without (measured, one pair of unequal runs).

**Test.** `test_stage_waits_for_expiring_hops_even_if_it_keeps_most_of_its_hops`.

**What remains.** The runs dropped 18,620 hops as stale with the wait and 19,410 without, so this rule does not explain most of them. A probable cause is the tail of the round trips, whose 99th percentile was about two steps. That is not confirmed.
A stage still goes on if at most a tenth of a step's hops would expire.
