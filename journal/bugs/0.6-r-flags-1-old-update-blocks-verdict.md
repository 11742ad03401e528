# One failing old update blocked a verdict, and so all saves (r-flags-1)

**Found by** an independent review of the fix of K7. The fix of store-4 caused it.

**How it showed.** The bucket answered 500 for the update of step 2, which no replay needed. Saving continued until a verdict at step 17. Its evidence was never stored, the forger was never flagged, and every later step waited. 0.6.0 flagged the forger and went on.

**Cause.** Evidence omits the weights of a step that the store has. `StageCopy.is_step_stored` asks for the size of every file in that step's segment, and failed as a whole if one request did. The referee repeated it forever, and repairs only the files of the last two snapshot intervals. It is the mistake of [r-store-2](0.6-r-store-2-failing-request-stops-saving.md).

**Fix.** A step counts as stored only if the store confirms it. Otherwise the evidence includes its weights.

**Cost.** While such a request fails, each verdict of that stage uploads those weights, and saves wait for that.

**Test.** `test_failing_request_for_an_old_update_blocks_neither_a_flag_nor_saves` in `tests/testbed/test_stored_evidence.py`.
