# r-restore-1: a coordinator that was started on an old copy made the restore lossless

**Found by** an independent review of the rewritten restore.

**How it showed.** A restore doubted a copy of a lost lab, and advised starting its coordinators. After that start, it continued the copy "with every entry", under the same run id, and the next payout paid credit again.

**Cause.** A restore trusted every store that a coordinator served, even while that coordinator doubted its own disk. A coordinator also marked a known copy as original as soon as a referee or a peer, which can be as old, had agreed.

**Fix.** A restore asks the running coordinators for the proof that it needs from stopped directories. A directory that has another's identity file becomes original only with the next saved step, whose workers have shown their save receipts.

**Cost.** One more request of the operator. A lab whose directories were copied, or changed by `chown -R`, restores under a new run id until it has saved a step, which a finished run never does.

**Test.** `tests/cli/test_restore_started_copy.py`.

**The second half.** A copy of a lab of 0.6.0 has no identity file, so a start with a referee or peers of the same age made it original. A lab's description now says whether its coordinators have always written that file, and the directories of any other lab also wait for a step.
The cost is that a paused or finished run of 0.6.0 keeps all its entries in a restore, but gets a new id. The test is the case without marks.

**What remains.** A step that only new workers have trained makes a copy original. So does the first start of a leftover output of a restore, which equals a lab that never ran. Both belong to K2, and neither pays twice, since every restore asks for the last payout.
