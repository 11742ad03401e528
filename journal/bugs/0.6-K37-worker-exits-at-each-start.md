# K37: a worker that could not answer a check exited at each start

**Found by** the independent check of 0.6.0. [The first fix](0.6-K37-lost-checkpoints-stop-a-worker.md) left three cases.

**How it showed.** With an older copy of its directory, or without checkpoints that the store had released, a worker exited at each start until its owner voided the credit. A revoked worker without checkpoints never answered.

**Cause.** A held check paused its subject for good, and only a forfeit ended that. A revoked worker has no session, through which the download went.

**Fix.**

- A revoked worker asks the coordinators with `FetchCheckedStep`. A referee serves only the steps that the node's open checks can need.
- The worker exits once, because the latest copy would release the credit, and records the missing ids. At its next start it sends `EvidenceLost`.
- The supervisor then detaches the check, as a lossy restore does: it holds the earlier credit, a later answer still releases that, and the node works on with an empty escrow.

A forger gains nothing over a forfeit. It loses its stake, gets the same penalty, and stays paused until its unsaved updates are stale.

**Not chosen.** An automatic forfeit voids credit without the owner's consent. Without the first exit, an owner would not notice that an old copy has replaced the latest. Waiting without work would block the latest copy, and earn nothing.

**Failed attempt.** Taking a referee's `missing_step` for missing evidence made healthy workers exit when only the referee could not load a step. A worker whose only unanswerable checks are of passes on a released step therefore still waits, without an exit, until its owner forfeits.

**Cost.** Two messages, one field of `CheckProgress`, and one file in the directory. An excluded node may send one more message. The worker keeps what it has of a detached check.

**Tests.** The last two in `tests/testbed/test_lost_checkpoints.py`, and `tests/verification/test_lost_evidence.py`. The expected failure for a revoked invite demanded that the worker never exits, but each revoked worker does once it has answered. Its replacement expects that exit, and no open check.

**What remains, and why no fix exists.** The earlier credit of the first two cases stays held until `admin compensate`. So does that of a worker that crashes with an open check and never returns.
In all three, the lab observes exactly what it observes of a forger that deletes its evidence or leaves when it is sampled. Any rule that pays one pays the other, who then loses nothing by forging.
Only a copy of all evidence at the lab before the draw would tell them apart, and that is every activation of the run. The expected failures are in `tests/known_bugs/test_stuck_credit.py`.
