# r-restore-1: a coordinator that was started on an old copy made the restore lossless

**Found by** an independent review of the rewritten restore.

**How it showed.** A restore doubted a copy of a lost lab, and advised starting its coordinators. After that start, it continued the copy "with every entry", under the same run id, and the next payout paid credit again.

**Cause.** A restore trusted every store that a coordinator served, even while that coordinator doubted its own disk. A coordinator also marked a known copy as original as soon as a referee or a peer, which can be as old, had agreed.

**Fix.** A restore asks the running coordinators for the proof that it needs from stopped directories. A directory that has another's identity file becomes original only with the next saved step, whose workers have shown their save receipts.

**Cost.** One more request of the operator. A lab whose directories were copied, or changed by `chown -R`, restores under a new run id until it has saved a step, which a finished run never does.

**Test.** `tests/cli/test_restore_started_copy.py`.

**What remains.** A copy from before the first start of this release has no identity file, so a start with a referee or peers of the same age still makes it original. So does a step that only new workers have trained.
