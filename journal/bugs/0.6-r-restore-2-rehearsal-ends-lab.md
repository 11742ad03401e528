# The public certificate of a rehearsed restore could fence the real lab (r-restore-2)

**Found by** an independent test of the rewritten restore. The fix of K54 had introduced it.

**How it showed.** A copy of a backup was restored with the authority, and never started. Anyone who sent its `authority.pem` to the real lab stopped that lab until a further restore.

**Cause.** The announcement of a successor was only its certificate, which is public.

**Fix.** The announcement is signed with the key of the new authority, which only a started coordinator does, and only to the addresses of its predecessors.

**Test.** `tests/cli/test_restore_proof.py::test_public_certificate_of_a_restore_that_never_starts_fences_nothing`. The script of the report no longer stops the lab.

**What remains.** A rehearsal that is started with the old authority, within reach of the real lab, fences it. That is the purpose of the announcement, and nothing tells such a start from a real one.
