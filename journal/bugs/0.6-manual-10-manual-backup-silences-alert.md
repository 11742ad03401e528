# manual-10: one manual backup silenced the alert for a schedule that had stopped

**Found by** an independent test that followed the manual.

**How it showed.** The alert's own remedy, one `admin backup`, raised its limit from two intervals to 48 hours.

**Cause.** The limit was that of the latest backup of any kind.

**Fix.** The limit is that of the latest scheduled backup, and the age that of the latest backup of any kind. `BackupFinished.is_scheduled` tells a daily schedule from a manual backup, which both log 48 hours.

**Not chosen.** The age of the latest scheduled backup. That alert would never end for a lab that has moved to manual ones.

**Cost.** One field. A lab that gives up its schedule keeps that limit until it has run `--interval-hours` once with another value.

**Tests.** `test_manual_backup_does_not_silence_the_alert_for_a_scheduled_one` and `test_daily_schedule_replaces_a_shorter_one` in `tests/dashboard/test_monitoring.py`.
