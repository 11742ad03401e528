# K17: a forger that uploads its evidence slowly is paused late (open)

**Found by** [a review of evasions](../audit-costs.md#evasions).

**How it shows.** An auditor reports slow progress at each of four timeouts, and the subject works until the last. Only subtle forgeries gain by it, since a screen gets no extension.

**Failed attempt.** The subject was paused at its auditor's second report, while that auditor continued, so that no download was lost and the pause freed a thin uplink.
In a scripted stage, an auditor that lied about the progress and then passed the check paused an honest subject for two timeouts in each of ten checks. It was paid in full and never penalized, and `test_reports_of_one_auditor_exclude_nobody` failed. The expected failure still failed too. The change was undone.

**Why it is hard.** Only the auditor sees the upload. A pause on its word needs a referee to test that word, and the referee would start the download again, which an honest thin uplink then pays twice.

**Not tried.** Letting the auditor forward the chunks that it has to the referee, which would make an early takeover cheap.

**Test.** `test_subject_that_uploads_its_evidence_slowly_is_paused_within_few_steps`, an expected failure.
