# An update exceeded the disk cap, and the worker never started again

**Found by** an independent test of the clients (clients-4).

**How it showed.** With twice the disk that `doctor` asks for, the second build took the directory above the cap. The previous build then exited too.

**Cause.** The worker counted `program/` against the cap, and no estimate did. Failed builds were never deleted.

**Fix.** The cap is for the run's data, in the estimates and in the measurement. Builds that are neither signed, running, previous nor registered are deleted.

**Failed attempt.** Reserving the builds within the cap was rejected: an installed machine with a tight cap would have been refused by the very update that brought the rule.

**Cost.** The directory exceeds `--max-disk-gb` by 0.2 GB for each of two to six builds, which the guide says.

**Tests.** `test_refused_installer_leaves_no_file_and_an_update_fits_the_disk_cap`.
