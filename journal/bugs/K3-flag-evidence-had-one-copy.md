# One lost disk took the only evidence of a committed flag

**Found by** a review of the referees' design. An independent test then showed it on the real programs (leads-8).

**How it showed.** The convicting referee lost its disk just after the commit. The flag stood, and `admin evidence` failed. `admin backup` also skipped all evidence older
than the first missing file.

**Cause.** The second referee copied the evidence only after the commit.

**Fix.** Before `FlagNode`, another referee downloads, hashes and syncs the file. If none is available, a coordinator does, within a tenth of its free space. Referees,
`admin evidence` and `admin backup` fetch from both. The copy would let one more step save the convicted node's work, so the referee asks the leader to commit no step
meanwhile (`DelaySaves`). A backup now tries every flag.

**What remains.** If no other lab node can store the file, the flag is committed with one copy, because exclusion ranks higher. The referee logs `evidence_copy_failed`.

**Later fault of the fix.** An independent test noted that `DelaySaves` had no bound, so a blocked or full disk at a referee could stop or slow all saves without a reason in `status`. One conviction now delays
saves for at most twice `heartbeat_timeout_s` and two intervals, or 60 s if that is longer. `status` names that wait, and alerts while a referee cannot store a conviction. Beyond the bound, a step can be saved before the flag.

**Cost.** A flag and the next save wait for one copy, which is over 3 GB at `20b`; not measured. Coordinators of a lab with one referee store evidence. Two new messages.

**Test.** `test_evidence_survives_the_loss_of_one_disk_at_the_commit_of_its_flag` in `tests/testbed/test_evidence_copies.py`.
