# A feigned crash excused a forged tile or contribution

**Found by** a review of the trust boundary.

**How it showed.** An aggregator got 24 forged tiles saved, restarted at each check, and kept its pay. `restart_when_checked` did the same with contributions.

**Cause.** Their evidence was only in memory until a check opened. An honest crash lost it, so every restart had to cancel the check.

**Fix.** An aggregator syncs a tile's inputs and parent state before it reports the tile, and leaves the tile out if it cannot. The file of an update has all its tiles, from which the contribution is computed. It stays
until the log resolves the update and the sampled tiles have a file of their own. Both checks then follow [the rule for passes](K11-feigned-crash.md): a node that returns without the evidence loses its escrow.
A tile that is not served is [not saved](K10-forged-tile-is-saved.md) either.

**What remains.** Missing evidence proves nothing, so no flag follows. A node that stays away for `audit_deadline_s` or until the run ends, and whose statement no replay has failed, keeps the pay for its hops, like an honest one that leaves.

**Cost.** One fsync for each tile before its report. A replica of `20b` writes about 1.06 GB more in a step: two updates of 417 MB, and 226 MB for its tiles. That is about 430 GB a day (computed).
An aggregator with a full disk loses that duty.

**Test.** `test_restart_excuses_no_evidence` in `tests/verification/test_checks.py`, `test_terms_of_a_contribution_survive_a_power_cut` in `tests/verification/test_evidence_store.py`, and
`tests/testbed/test_round_evidence_cases.py`.
