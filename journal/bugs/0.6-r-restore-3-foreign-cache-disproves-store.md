# r-restore-3: one misplaced cache made the later restores of a healthy lab lossy

**Found by** an independent review of the rewritten restore.

**How it showed.** A referee started once with another run's `archive.sqlite`, and the operator moved it away. Every later restore said that the store lacked acknowledged entries, and gave the run a new id.

**Cause.** A coordinator recorded the end of any cache that its log lacked in `missing/`, and nothing retracts such a record.

**Fix.** A follower's request has the grant keys of its cache, one for each lab of that log. The coordinator records the position only if its own key is among them. The same holds for its own archive, and for a cache of the lab before a restore. It still exits in each case.

**Cost.** 34 bytes in each request for each lab of the run.

**Tests.** `test_restore_is_lossless_after_a_referee_has_started_once_with_the_cache_of_another_run` and `test_only_a_cache_with_entries_of_this_lab_disproves_its_store` in `tests/cli/test_rehearsed_restores.py`.
