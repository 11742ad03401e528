# A slow referee attributed its own timeouts to workers

**Found by** an independent test of the core.

**How it showed.** With a throttled CPU or downlink, the referee gave connected workers up to 31 `unanswered` verdicts in a run. They advance the settlement's deadline, although no run voided credit.

**Cause.** The time spent on downloads was summed over all attempts of a check, so a later slow replay counted as the subject's. Each subject also had to deliver 20 kB/s, however many shared the downlink.

**Fix.** Each attempt counts only its own downloads. If all uploads together reach 20 kB/s, a quarter of their mean counts as progress.

**What remains.** A referee that receives less than 20 kB/s of evidence in all cannot be told from slow subjects. A subject with progress still gets no work until its check ends.

**Cost.** Colluders that prolong a settlement need 20 kB/s together instead of each. `audit_deadline_s` still bounds that.

**Test.** The last two tests in `tests/referee/test_subjects.py`.
What remains is an expected failure in `tests/known_bugs/test_ambiguous_inputs.py`.
