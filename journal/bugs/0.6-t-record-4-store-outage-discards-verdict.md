# t-record-4: a referee forgot a verdict that the store failed to take

**Found by** an independent check of a recorded run with faults.

**How it showed.** The bucket refused writes for 4.5 s from the first write of a verdict. Two steps with forged activations were saved before the flag.

**Cause.** After a failed write, the referee withdrew its delay of saves and dropped the evidence. The supervisor repeated the replay with a backoff, while the waiting step committed as soon as the store returned. The fix of leads-12 could not help, since the store had nothing.

**Fix.** The referee keeps the verdict, its evidence and the delay, and repeats the write every second. It gives up only if the evidence itself is lost or damaged.

**A wrong first version** repeated every `UnavailableError`. That includes a replay on damaged weights, which would have stopped saving for good.

**Cost.** Saving waits for as long as the store refuses the evidence, and `status` says so. The task keeps its replay slot meanwhile.

**Tests.** `test_referee_keeps_a_verdict_that_the_store_refuses_although_its_subject_leaves` and the next one in `tests/testbed/test_save_after_verdict.py`.

**What remains.** A referee that crashes before its first successful write loses the verdict, and only another replay finds it again.
