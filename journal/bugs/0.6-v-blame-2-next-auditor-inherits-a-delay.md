# The delay of a departed auditor counted against two honest nodes (v-blame-2)

**Found by** an independent review of [the replacement of departed auditors](0.6-full-2-stage-waits-for-overloaded-referees.md), on the production supervisor with scripted members.

**How it showed.** An auditor stalled and then left. Its replacement passed the tiles at once, but got a failure of `auditing`, and the aggregator one of `keeping_tiles`. Such failures add up to a suspension.

**Cause.** The replay kept `is_late` for its next attempt.

**Fix.** A new draw clears it.

**Cost.** None.

**Test.** `test_delay_of_a_departed_auditor_counts_against_neither_its_subject_nor_the_next_auditor`.
