# A worker above its memory cap exited with open audits

**Found by** an independent test of the fix of caps-1.

**How it showed.** A worker that exceeded `--max-memory-gb` exited within about 1 s in three of three runs, and the check of a sampled update stayed open.

**Cause.** The worker that only answers audits runs in the same process, so its first poll found the cap exceeded again.

**Fix.** The memory cap does not apply while the process only answers audits.

**Cost.** The process can stay above the cap until it has answered.

**Test.** `test_volunteer_over_a_cap_still_answers_its_open_audits` in `tests/cli/test_volunteer_journey.py`.
