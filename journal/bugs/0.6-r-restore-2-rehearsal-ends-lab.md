# The public certificate of a rehearsed restore could fence the real lab (r-restore-2)

**Found by** an independent test of the rewritten restore. The fix of K54 had introduced it.

**How it showed.** A copy of a backup was restored with the authority, and never started. Anyone who sent its `authority.pem` to the real lab stopped that lab until a further restore.

**Cause.** The announcement of a successor was only its certificate, which is public.

**Fix.** The announcement is signed with the key of the new authority, which only a started coordinator does, and only to the addresses of its predecessors.

**Test.** `tests/cli/test_restore_proof.py::test_public_certificate_of_a_restore_that_never_starts_fences_nothing`. The script of the report no longer stops the lab.

**The second half.** A rehearsal that was started with the old authority, within reach of the real lab, still fenced it at once. Its keys and its log equal those of a real replacement.

| Option | Result |
|---|---|
| The restore asks whether this is a replacement | A rehearsal repeats the real command, with its answers |
| The old lab waits while a successor answers | It still stops the healthy lab |
| The new lab announces itself after its first step | A rehearsal may well train with workers of its own |
| **It announces itself once it has saved work of a node that also has saved work from before the loss** | Chosen. Such a node's directory has moved, which takes a new invite or the old address |

**Cost.** A lost lab that returns at other addresses goes on under its own run id until the first of its workers works in the new one. It goes on for good if the backup knows none of the workers that move.

**Tests.** `test_rehearsed_lab_that_is_started_later_does_not_end_the_healthy_lab` and `test_restored_lab_announces_itself_once_a_worker_of_the_lost_lab_has_saved_work_in_it` in `tests/cli/test_rehearsed_restores.py`.

**What remains.** A rehearsal that takes over an address of the real lab, or the directory of a real worker, is a replacement for all that either lab can tell.
