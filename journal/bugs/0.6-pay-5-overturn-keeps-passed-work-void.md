# pay-5: an overturn left undisputed updates void

**Found by** an independent test of checks, flags and pay.

**How it showed.** After one faulty update and an overturn, a newcomer kept 65 of 113 credits void. Auditors had passed most of them.

**Cause.** A flag counted the update of every open check as disputed, because the ledger did not know the checks' states.

**Fix.** `CheckProgress.is_disputed` says that a replay has failed. Only those updates and the flag's own stay void. The overturn waives the other checks that the flag closed, and `check` has the same rule.
Any flag also cost honest auditors the passes that waited for the next step. Those are now logged after the flag, and paid once.

**Not chosen.** Reopening those checks would let work from before the flag flag the node again, which is pay-1.

**Cost.** A stored log must give the same transfers, so the rule applies to flags with the new field `check_id`. A flag that 0.6.0 logged keeps the former rule, and `admin compensate --node` pays the difference.

**Tests.** `test_overturn_leaves_void_only_the_disputed_updates` and the next three in `tests/coordinator/test_overturn.py`.
