# K96: open bugs had lost their expected failures

**Found by** the list of the known bugs of 0.6.0.

**How it showed.** Commit 435cf7b2 deleted the expected failures of sampling, and moved their bugs to the threat model as limits. The manual also promised more than holds: that no optimizer state keeps a flagged node's work (K10), and a damage of 0.02 nats, with 0.19 as the worst case where 0.41 was emulated (K12). It gave both 3.6% and 4.9% for black holes (K49).

**Cause.** A weaker promise was taken for a fix.

**Fix.** The deleted tests that still show their bug are back, and the other open reports have new ones. The README has a row for each, and lists those without a test. Those three passages of the manual are corrected; the bugs stay open.

**Not restored.** The tests of three colluders choosing a root, of a stolen authority key after a restore, of a skipped zero gradient and of a partner as the only eligible auditor now pass. A lost accusation and a forged tile of an offset have ordinary tests. Inexact accounts no longer exist, withheld evidence voids no credit, and no work waits for a false alarm.
The two runs with heavy churn and with 1,008 workers were not run again.

**Wrong guesses.** The first test of K27 failed by noise alone: the victim had 9 credits, and the others 7 to 20. With a larger window and coalition, it has 11, and the others 30 to 56. Each new failure was therefore read with `--runxfail`, and a test's preconditions use `require_setup`, which an expected failure does not absorb.
The unpaid auditor of K35 did not reproduce in a scripted stage.
The test of steps at `max_staleness = 1` (K65) began to pass, although no change addressed it, and so did 21 other seeds with that setting. It stays an expected failure, with the same seed and bound, and is no longer strict.

**Cost.** The scripted tests add a few seconds to the unit tests. Those with a simulated or real swarm or a browser have the mark `known_bug`.

**Test.** `tests/test_manual.py` compares the README's rows with the expected failures.
