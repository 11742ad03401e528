# `admin compensate --all` paid forgers that had avoided their audit

**Found by** a [review of the trust boundary](../trust-review.md).

**How it showed.** Two forgers that stayed silent until the run ended had 129 and 218 `unverified` credits, which `--all` paid.

**Cause.** The reason `unverified` covered both the lab's failures and a subject's silence.

**Fix.** The log now says of each open check whether it is disputed, or has waited for its subject [since the lab last delayed it](checks-2-delay-excuses-later-absence.md). If the end of the run or a restore
then voids the credit, its node needs a review, as does a flagged node. `--all` leaves those out. Closing such checks as `expired` was not built: it would hide
honest nodes that were offline from the listing, and would not cover a forced finish or a restore.

**Cost.** An honest node that is offline at the end looks the same, and needs `--account`, `--node` or `--skip-review`. Stored entries have no such mark, so
credit that an audit under 0.4.0 left unverified [always needs a review](lab-6-compensation-skips-review.md).

**Test.** `tests/verification/test_compensation_review.py`.
