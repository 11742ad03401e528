# Workers downloaded only from a referee with an unusable cache (store-8)

**Found by** an independent test of the store.

**How it showed.** All workers of a stage were new, and the first referee had an empty cache on a full volume. No step was saved until it was killed.

**Cause.** A referee loads a stage only once it is asked, so the healthy one counted as equally far behind, and the order never changed.

**Fix.** A referee's status names the stages that it has failed to load, and supervisors rank it after the others, for downloads, candidates and audits alike.

**Cost.** One more field in `RefereeStatus`. A transient error can make a second referee load the stage.

**Test.** `test_referee_that_cannot_load_a_stage_is_asked_last` in `tests/referee/test_sharing.py`.
