# Every backup had the webhook's secret URL (leads-11)

**Found by** an independent test of earlier leads.

**How it showed.** The URL was in plain text in the backup's log after `admin update`. The first signup also logged the one of `init`.

**Cause.** `LabSettingsChanged` held it.

**Fix.** A coordinator encrypts it with the lab's secret, like a dataset's credentials.

**Cost.** A restored lab has another secret, so it takes the URL from its run file. The restore says so if the file has none.

**What remains.** A URL that 0.6.0 has logged stays in the log, so the operator must replace that webhook.

**Test.** `tests/cli/test_partial_update.py::test_update_is_one_entry_and_keeps_a_webhook_that_the_file_omits`, `tests/portal/test_signup_journey.py::test_new_lab_logs_its_terms_and_its_restore_keeps_accounts_and_secrets`.
