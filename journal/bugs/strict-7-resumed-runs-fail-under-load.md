# Tests of `local --resume` failed under load

**Found by** the developers, and diagnosed by a review of the tests.

**How it showed.** With four tests and six busy loops on three cores, both cases of `test_stopped_launcher_leaves_no_process_and_resumes` saved no step after the resume.

**Cause.** A new run's duration counts from step 0, but a resumed one's counted from the start of its processes. That test was interrupted at 11.3 of 15 s, and a new supervisor waits 4 s for its workers.
`test_run_resumes_with_its_weights_and_final_credit` spent 10 of its 16 s on its first step. It needs two, since the first raised the loss from 2.152 to 2.172.

Two tests also called `join` in pytest's own process, which lowered its priority to `nice` 15 for good. The swarms that it started in later tests inherited that, and competed with others at normal priority.

**Fix.** The rest of the duration counts from the first save after the resume. In-process commands no longer change the priority. Both tests are unchanged.

**Cost.** A resumed run lasts about 6 s longer, or 60 s if its faults prevent every save.

**Test.** Those two, and `test_volunteer_joins_pauses_restarts_drains_and_is_paid` for the priority.
