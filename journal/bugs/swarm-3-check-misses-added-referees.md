# `check` reported a flag without evidence when another referee had it

**Found by** independent tests of the core (swarm-3) and of the operator's tools (lab-7).

**How it showed.** With two added referees whose directories were outside `lab/`, `check` exited 1, while `admin evidence` confirmed the flag.

**Cause.** It took the directories under `RUN` for all referees.

**Fix.** Missing evidence is a violation only if `RUN` has as many referee directories as the run has referees. Otherwise `check` says that it could not examine the flag, and names `admin evidence`.

**Later change.** That fix missed lost evidence, so `check` now [asks a live lab](strict-2-check-skips-evidence.md).

**Test.** `test_flag_without_evidence` in `tests/testbed/test_checker_boundary.py`.
