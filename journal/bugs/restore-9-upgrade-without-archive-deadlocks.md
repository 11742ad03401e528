# A single coordinator without an archive deadlocked the upgrade from 0.3.0

**Found by** an independent test, as a lead.

**How it showed.** On real processes and the stored run of 0.3.0, the coordinator converted `log.sqlite` and waited for the referee's stage records. The referee waited for the coordinator to accept the upgrade.

**Cause.** The check for open audits was skipped without an archive, and the fix of ops-6 assumed that another coordinator would decide.

**Fix.** A coordinator with an unconverted `log.sqlite` and no archive refuses before it converts anything, and names the remedy: a copy of a referee's archive.

**Cost.** The refusal also applies to an upgrade from 0.4.0, since a compacted log does not show its release.

**Test.** `test_single_coordinator_without_an_archive_is_refused_before_any_conversion` in `tests/compatibility/test_open_audits.py`.
