# The first restart after an update reverted the cap of the page (r-clients-6)

**Found by** an independent review of the fixes for the clients.

**How it showed.** A `join --auto-update --monthly-traffic-gb 5000` of 0.6.0 took the update, and the page lowered the cap to 1000. After a restart with the same command it was 5000.

**Cause.** Release 0.6.0 does not record its command's caps, so the repeated option counted as a change.

**Fix.** The worker records the caps that its launcher passes, if the directory has no record.

**What remains.** A directory that was upgraded without a launcher, as by `pip`, takes the options of its first command.

**Test.** `test_first_restart_after_an_update_keeps_the_cap_of_the_page`.
