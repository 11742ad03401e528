# doctor-1: `doctor` told a member with a replaced invite that it cannot join

**Found by** an independent review of the fixes for the clients.

**How it showed.** After a volunteer had reported an invite as lost, `doctor` failed on a machine that had joined with it and still worked.

**Cause.** A replaced invite admits no further machine, and `doctor` did not tell the coordinator that its directory was admitted already. `join` and `install` did.

**Fix.** It now sends the same request as they do.

**Test.** `test_doctor_accepts_only_members_with_a_replaced_invite` in `tests/portal/test_signup_journey.py`.
