# Hops that were forged just before a finish became final

**Found by** the design itself, which listed it as a limit, and shown on real processes by an independent test of flags.

**How it showed.** Cheaters that began two steps before `admin finish` were paid for 7 to 30 forged hops.

**Cause.** During a run, credit leaves escrow only after a later audit of its node. The settlement released it without one.

**Fix.** Each worker keeps the evidence of its latest update, and its supervisor checks that update when training ends. A node that is still forging is flagged,
and loses its escrow. This is a partial fix. A node that forges some updates but not its last, or that leaves before the check, is caught only by the sample.
The lab cannot tell an unreplayed forgery from an honest hop, so only `audit_rate = 1` excludes all of them.

At first, a timeout of this check voided the escrow, which would have hit every slow honest worker at the end. Now only a dispute or the node's own refusal does.
A forger gains nothing by that, since it could as well disconnect.

**Cost.** One replay for each node in the settlement, and one more bundle of evidence on each worker's disk. The longer settlement is not measured at `20b`.

**Test.** `test_latest_update_is_kept_and_checked_when_training_ends` in `tests/verification/test_routine_checks.py`.
