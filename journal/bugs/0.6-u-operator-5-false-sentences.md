# u-operator-5: false and missing sentences around a restore

**Found by** an independent test of the operator's tools.

**How it showed, and the fixes.**

| Case | Before | Now |
|---|---|---|
| The alert of a fenced lab | "Training resumes by itself" | It says to use the restored lab |
| Supervisor hosts, added referees and the portal | A restore dropped them silently, and the old portal served its page on | The restore and the guide name the commands to repeat |
| A restore that failed after its fence, on a full disk | Only the error | It says that the old lab may be fenced |
| A running lab of 0.6.0, which does not answer this release | It was fenced without a warning | The confirmation names each unproven store that gets a marker |
| Two restores that together change every address | "Invites stay valid" | It names the exception |
| An overturn after the finish | "Pending again" | It says that the credit is then final |

**Cause.** Each text was written for the usual case.

**Cost.** None.

**Test.** `tests/cli/test_restore_messages.py` and `tests/ledger/test_overturn_command.py`.

**What remains.** Open: after two such restores, the first lab's invites reach nothing, and `invite import` takes them for usable. The log does not record an invite's addresses, and no fix was attempted. `tests/known_bugs/test_outdated_invites.py` shows it. A restore still reports an unproven store as "not fenced", although it has the marker.
