# t-operator-1: after a lossy restore, a lost verdict flagged an honest newcomer

**Found by** a second independent test of the operator's tools.

**How it showed.** An interrupted backup had copied a forger's verdict. The restored lab gave that node id to a newcomer, and flagged it.

**Cause.** The restore copied every object, also verdicts that are later than its log, and a verdict names its node only by id.

**Fix.** A lossy restore deletes from the new store each verdict whose `entry_count` exceeds the restored log. An earlier verdict has its node and its weights in that log.

**Cost.** A forger whose verdict is among the loss is not flagged for that work, which is lost too.

**Test.** `test_lossy_restore_omits_the_verdicts_that_are_later_than_its_log` in `tests/cli/test_restore_proof.py`.

**What remains.** A lab that 0.6.0 has restored keeps such a verdict.
