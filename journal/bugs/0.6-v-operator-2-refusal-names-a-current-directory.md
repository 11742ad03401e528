# v-operator-2: a restore's refusal named a current directory as the old one

**Found by** an independent review of the fix of u-operator-2.

**How it showed.** Coordinator 1 was replaced, and its old directory was kept. Later coordinator 0 was replaced, and the new coordinator 1 lost its disk. The restore said that `coordinator-0/store` was "incomplete or old". It is lossless once the old directory of coordinator 1 is moved away.

**Cause.** The two directories discount each other, since each has a cursor that the other lacks. The message named the first.

**Fix.** It names every discounted directory, and the guide says to move a replaced one away.

**Rejected.** Ignoring the cursors of a directory that a third one discounts. Cursors have no order, so the third may be the old one, and a wrong guess reports a fence that does not hold.

**Cost.** None. The discount itself remains, as the cost of u-operator-2.

**Test.** `tests/cli/test_replaced_directories.py`.
