# An upgrade from 0.3.0 voided open audits if a coordinator had no archive

**Found by** an independent test of the operator's tools.

**How it showed.** A replacement coordinator started first. Nobody refused, and 131 and 227 honest credits became `unverified`.

**Cause.** Any answer to `GetAuthority` counted as an acceptance, and a coordinator answers that before it has read the log.

**Fix.** Only an answer to `ReadCurrentLog` counts, which a coordinator gives once it has the whole log. One without an archive gets the stage records only from processes that have accepted the upgrade.

**Cost.** In that upgrade, referees start only after a coordinator has caught up.

**Test.** `test_coordinator_that_listens_without_the_log_does_not_accept_the_upgrade` in `tests/ledger/test_lab_probes.py`.
