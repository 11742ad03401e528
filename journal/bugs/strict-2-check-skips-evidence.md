# `check` passed a flag whose evidence was lost, and failed one whose evidence existed

**Found by** a review of the checker's changes, among them [the fix of swarm-3](swarm-3-check-misses-added-referees.md).

**How it showed.** `check` examined no evidence, and said nothing, if `RUN` had no referee's directory or one without an archive. With an added referee on another machine, lost evidence was only a warning.
It reported a violation if only a coordinator had the file, or a referee of `run.json` whose directory was elsewhere.

**Cause.** It read only the referees' directories under `RUN`, and counted only the referees that the log adds.

**Fix.** It reads the directories of all lab nodes. From a live lab, it downloads the evidence of each contestable flag that they lack. Missing evidence is a violation if it has read every referee's directory,
or if a referee answers and no lab node supplies the file. Otherwise it cannot tell, and says that the flag was not verified. That was at first a warning, and [now exits 3](K52-check-trusts-causes.md). Release 0.4.0 reported a violation then if `RUN` had any referee's directory.

**Cost.** One download for each such flag, which is over 3 GB at `20b`, into a temporary file in the admin directory; not measured.

**Test.** `tests/cli/test_check_evidence.py` on real processes, and `test_evidence_is_read_from_any_lab_directory` in `tests/testbed/test_checker_boundary.py`.
