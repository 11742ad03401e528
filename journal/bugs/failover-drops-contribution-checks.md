# A failover dropped the checks of sampled contributions

**Found by** an independent review of the evidence fixes.

**How it showed.** A simulated coordinator restarted while the checks of sampled tiles were open. The contributions that had been sampled with them were not checked.

**Cause.** Those checks opened only when the tile's second replay had passed, which can take days. Until then, the sample was only in the supervisor's memory.

**Fix.** The replay that precedes every tile's save returns the sampled contributions, so the step's record logs their checks. Their draw is independent of that for second replays,
or an auditor would learn which of its attestations are tested. The rates are unchanged.

**Test.** `test_sampled_contribution_is_checked_although_the_check_of_its_tile_is_late` in `tests/testbed/test_round_evidence_cases.py`, and
`test_sampled_contribution_is_checked_after_a_failover` in `tests/verification/test_checks.py`.
