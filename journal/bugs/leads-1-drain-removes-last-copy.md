# `volunteer drain` removed the last copy of saved steps

**Found by** an independent test that followed earlier leads.

**How it showed.** With the referee down, the three replicas of a stage drained, exited 0 without a word, and the run could not continue.

**Cause.** A drain waited for unsaved work, audits and tiles, but not for another copy of the weights.

**Fix.** A leaving worker asks its supervisor (`RequestHandover`), which counts the holders that have not asked to leave, and asks the referees for a hashed copy if there
are fewer than three. The worker keeps serving until either suffices. At its timeout it leaves, and its last state line says that it may have the last copy. Ctrl-C waits
likewise, and a second one exits at once. A stop for memory or the monthly cap does not wait.

**What remains.** A volunteer cannot be kept online. If all holders leave despite the warning while no referee is available, the step returns only with one of them.

**Cost.** Without a referee, a drain or Ctrl-C in a stage of three or fewer other hosts takes its whole timeout: 6 steps, at least a minute. One new message.

**Test.** `tests/testbed/test_holder_departures.py`.
