# K22: a silent failure during a backward pass left a batch in only the later stages

**Found by** [a review of changed tests](K55-failure-between-segments.md).

**How it showed.** A replica acknowledged a gradient, and lost its power before it had passed on its own. The earlier stages dropped their hops, and the later ones saved theirs.

**Cause.** The successor kept the gradient, but gave it to the stage before only when the connection closed. A silent failure closes none.

**Fix.** With long passes, the successor asks its predecessor whether it still holds the hop, 3, 6, 12 s and so on after the acknowledgement. Without an answer, it sends the gradient to the stage before, which starts a repair.
Short passes last milliseconds, and get no such check.

**Cost.** One `CheckHop` for each doubling of the predecessor's delay, so about four a hop in `20b` (arithmetic).

**Tests.** `test_batch_is_saved_in_all_stages_or_none_after_a_silent_failure_between_segments` and `test_failure_between_segments_costs_no_stage_the_batch`, which had asserted the loss.

**What remains.** A replica that fails after it has passed on the gradient loses its unsaved hops, and the other stages save theirs. To prevent that, all stages would have to agree on a step's batches before their rounds, and
could still lose a contribution during one. `test_batch_is_saved_in_all_stages_or_none_after_a_crash_with_an_unsaved_hop` is an expected failure. A successor keeps only its latest four gradients.
