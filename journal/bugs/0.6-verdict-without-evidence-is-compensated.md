# `admin compensate` paid a forger whose verdict had no flag

**Found by** the reviews [r-pay-1](0.6-r-pay-1-verdict-without-evidence-is-compensated.md) and [r-pay-2](0.6-r-pay-2-accused-forger-is-compensated.md), whose fixes left these cases.

**How it showed.** A referee crashed between a verdict and its evidence, and the forger left. `--node` paid its held credit, and so did `--all` once the store had lost the verdict. `--all` also paid an absent node whose dispute 0.6.0 had logged, or whose screen had raised an alarm.

**Cause.** Only the store knew of such a verdict, and only the command read it. `is_disputed` is false in a log of 0.6.0, and for a held check with only a screen's alarm.

**Fix.** The leader logs `VerdictsFound` when it reads a verdict that lacks its evidence. That node has no compensable credit until a flag or an overturn follows, and `ledger unverified` gives the reason `convicted`. The command reads accusations and alarms from the logged state of each check.

**Not chosen.** A flag without evidence: nobody could replay it for an appeal.

**Cost.** One entry type, and one field of a balance, so the first start replays the log. Old logs give the same transfers.

**Tests.** `test_forger_whose_verdict_lacks_its_evidence_is_not_compensated` in `tests/testbed/test_save_after_verdict.py`, and `tests/ledger/test_convictions.py`.

**What remains.** The forger is flagged only if it returns. If the only referee crashes before it stores its verdict, no process knows of it, and the check is like any other unanswered one.
