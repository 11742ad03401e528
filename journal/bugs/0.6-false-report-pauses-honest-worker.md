# An auditor's false report pauses an honest worker (open)

**Found by** the developers, as a cost of the pause for unserved checks.

**How it shows.** An auditor waits for its timeout, and reports that its subject did not answer. The subject gets no work until a referee has passed it.

**Why it stays.** At that moment, the supervisor has the same messages as for a forger that serves no honest auditor. `test_subject_that_serves_no_peer_for_a_timeout_is_paused_until_the_referee_passes_it` sends exactly the messages of the expected failure, and requires the pause.
Without it, a silent forger worked until the referee had timed out too, and one seed saved eleven forged steps. Saved forgeries are worse than a pause, which voids no credit, and an auditor that repeats it loses its duty.

**Not built.** A subject could upload a part of its evidence to a referee when its auditor does not fetch it. A forger would then refuse the auditor and upload slowly, so it would gain the same second timeout.

**Test.** `test_false_report_that_a_worker_did_not_answer_does_not_pause_it` in `tests/known_bugs/test_unpaid_work.py`.
