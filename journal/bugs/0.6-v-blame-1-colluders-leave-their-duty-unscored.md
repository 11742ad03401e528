# Aggregators that left together were never suspended (v-blame-1)

**Found by** an independent review of [the rule for outages](0.6-full-1-partition-penalizes-honest-aggregators.md), on the production supervisor with scripted members.

**How it showed.** Four of 16 replicas left during their duty in every fourth round. Each of those ten steps lacked 8 of its 30 tiles, and the only penalty came after 32 steps, for their sessions. Before that rule, three steps lacked tiles.

**Cause.** During an outage, a departure during the duty was neither suspended nor scored. Only aggregators that stayed were scored.

**Fix.** It is scored like the other failures of such a round, so the third suspends. Six of those ten steps then lack tiles, and the suspensions double.

**Cost.** An honest aggregator that three outages cut off, each within 32 steps of the last, loses that duty for ten steps.

**Test.** `test_colluders_that_leave_together_during_their_duty_are_suspended_after_three_rounds`.
