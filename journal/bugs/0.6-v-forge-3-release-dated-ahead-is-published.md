# v-forge-3: `admin release` published a release that was dated ahead

**Found by** an independent review of [t-clients-6](0.6-t-clients-6-clock-orders-releases.md), whose fix caused it. No release had it.

**How it showed.** `test_release_from_a_clock_that_is_ahead_is_not_published` failed. Such a release is valid for over a year, and a backup of the key cannot sign its withdrawal until its date.

**Cause.** The check read the date from the serial, and was deleted because a corrected release now inherits that serial.

**Fix.** The check reads the date from the expiry, which follows only the signer's clock.

**Test.** That test, unchanged. `test_release_of_a_rotated_key_succeeds_one_that_is_dated_ahead` shows that the corrected release is accepted; it now reads the earlier serial from `timestamp.json`.
