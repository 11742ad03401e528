# A worker above its memory cap kept its memory while it answered audits

**Found by** a comparison of the manual with the promises of 0.4.0.

**How it showed.** Six real workers whose check of the cap was made to fail still held 336 to 626 MiB 16 s later. That lasts until the audits are answered, which takes days in an outage of the lab.

**Cause.** The runner [stored the error](caps-1-disk-cap-abandons-audits.md), whose traceback references the worker and its stage. The buffer pool and glibc's heap kept their free memory too, after any suspension, including that for low memory.

**Fix.** It stores only the message, and empties both after each worker. The same workers fell from between 463 and 829 MiB to at most 110.

**Cost.** None measured. A cap below the idle process's size, which `join` refuses at first, is still exceeded until the audits are answered.

**Test.** `test_worker_above_its_memory_cap_frees_its_stage_before_it_answers_audits` in `tests/volunteer/test_usage_caps.py`.
