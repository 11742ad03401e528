# Without a referee, a late screen gave a forger one more screener (partly fixed)

**Found by** an independent test of the fix of seeds-2, as a lead.

**How it showed.** In a test of the supervisor, a subject that delayed its screen got three screeners: the first, that of the duplicate, and that of the repetition. The pass of any partner among them releases its update.

**Cause.** The duplicate of a late screen and the repetition of an unserved one each drew a replica.

**Fix.** They share one draw, unless that replica has left, is isolated or is party to a dispute.

**What remains.** The second draw. A silent screener with an honest subject looks like an honest screener whose subject delays it. Ignoring the second pass would let the former delay a save, which rule 3 forbids.
The first screener's report still makes the forger a suspect, but can arrive after the save.

**Cost.** Without a referee, an honest subject that both screeners report as unserved waits for its check instead of a third screen.

**Test.** `test_late_screen_gives_a_forger_no_third_screener` in `tests/coordinator/test_open_screens.py`. `tests/known_bugs/test_second_screener.py` is an expected failure.
