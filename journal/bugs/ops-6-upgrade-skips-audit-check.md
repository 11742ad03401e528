# An upgrade from 0.3.0 voided open audits if a coordinator had no archive

**Found by** an independent test of the operator's tools.

**How it showed.** A replacement coordinator started first. Nobody refused, and 131 and 227 honest credits became `unverified`.

**Cause.** Any answer to `GetAuthority` counted as an acceptance, and a coordinator answers that before it has read the log.

**Fix.** A coordinator counts only if its archive is as long as that of the waiting process. One without an archive gets the stage records only from processes that have accepted the upgrade.

**Failed attempt.** Waiting until a coordinator serves the log deadlocked on real processes: it first waits for a referee to confirm its disk.

**Cost.** In that upgrade, referees start only after a coordinator has caught up.

**Test.** `test_coordinator_that_listens_without_the_log_does_not_accept_the_upgrade` in `tests/ledger/test_lab_probes.py`.
