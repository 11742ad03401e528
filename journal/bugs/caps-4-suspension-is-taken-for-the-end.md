# A capped worker took its account's suspension for the end of the run

**Found by** an independent tester, from the code.

**How it showed.** After a flag of another node of the account, each poll of a worker at its traffic cap made it start a session for audits, which adds traffic beyond the cap.

**Cause.** The poll asked whether a new node could join, which a suspension also forbids.

**Fix.** The poll says that its sender is admitted (`DescribeRun.is_admitted`), and the answer then ignores a suspension. Admission does not read that field.

**Cost.** One field in a message.

**Test.** `tests/volunteer/test_end_poll.py`.
