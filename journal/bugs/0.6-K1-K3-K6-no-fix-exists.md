# K1, K3 and K6: three losses of data for which no fix exists

**Found by** the list of the known bugs of 0.6.0. Each argument names two situations that give every running program the same input, and that need different results. It holds under [the assumptions](../../docs/reference/guarantees.md#assumptions), with the machines that a lab has.

**K1: a restore without the latest store loses what followed the backup.** Take two runs with the same backup and different later entries, such as an invite, whose token is random. Once every copy of those entries is destroyed, a restore reads the same bytes in both, so it cannot be right in both.
More copies make that rarer, and the restore must say what it cannot prove. The argument covers only entries without a surviving copy: workers may still hold the weights of later steps, and a restore does not use them, since they lack the log's data position, flags and ledger.
The credit that such a restore leaves held is not covered, and has an expected failure.

**K3: old disks pass for current while every machine that knows more is down.** Take a lab that lost its power at step 10, and one that ran to step 20 and was then started from images of step 10. The same machines are down in both. Every disk and message is then equal.
Promises 1 and 5 require the first lab to continue without the absent machines, so the second one does too. Only a witness that cannot be rolled back and is always reachable would separate them, and the assumptions give none. What is possible is done: the coordinators exit when a node that knows more connects.

**K6: a holder's fsync is unproven.** A holder that has synced a step, and one that has it only in memory, can send the same messages at the same times. No challenge separates them before a power cut. The lab's own store therefore has every saved step too, so durability does not depend on the holders.

**Not impossible.** Other entries were once called inherent, and are open bugs with expected failures:

| Entry | A fix that the argument for it overlooked |
|---|---|
| K9, K21, K32: unsampled forgeries | Replay everything before a save. That doubles the compute, so it is a cost and no impossibility |
| K20: a forger behind a departed partner | No flag is possible, but work could be refused until its sources are disclosed |
| K36: credit that a lossy restore leaves held | A worker could keep the supervisor's signed result of each passed check |
| K39: credit of a worker that never returns | Another node could have the evidence before the work is admitted |

None of these was tried. **Test.** None can exist for K1, K3 and K6; `tests/testbed/test_old_lab_image.py` shows the exit of K3.
