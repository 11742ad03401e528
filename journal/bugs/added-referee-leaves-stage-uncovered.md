# Replacements with new indices left a stage without a referee

**Found by** an independent test of the core, as a lead from reading.

**How it showed.** Both referees of a run with two stages were killed, and indices 2 and 3 were added. `admin steps` reported that no referee of stage 0 answers, and no further referee could be added.

**Cause.** A lost referee stays an owner, and an added one takes over only some stages.

**Fix.** `add-referee` refuses a new index if some stage would have no owner that answers, and names the index and address to reuse.

**Cost.** A third referee needs the others to run. If both addresses are lost, the remedy is a backup and a restore. Moving an index to another address was not attempted.

**Test.** `test_further_referee_is_refused_if_it_leaves_a_stage_without_one` in `tests/ledger/test_lab_probes.py`.
