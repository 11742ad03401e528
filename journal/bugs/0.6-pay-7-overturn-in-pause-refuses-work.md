# pay-7: an overturned node that returned at once cost other workers their updates

**Found by** an independent test of checks, flags and pay.

**How it showed.** After a flag, its overturn and the node's return within one pause, 47 and 239 hops of other workers were refused as `flagged_dependency`.

**Cause.** A node's passes up to its overturned flag's step get no check, so admission refuses whatever depends on one. The node was wired while leases of that step were still fresh.

**Fix.** It gets no work until those leases are stale. A stage whose other replicas are all absent or accept no work keeps it at work, since only further steps make them stale.

**Not chosen.** Admitting such work would save passes that nobody may check. Telling new passes from old ones needs a mark in every lease, receipt and header.

**Cost.** The node works again at most `max_staleness` + 1 steps after its flag, which is 8 minutes for `20b` (computed).

**Test.** `test_overturned_node_gets_no_work_while_admission_would_refuse_what_depends_on_it` in `tests/coordinator/test_overturn.py`.

A stage of only such nodes has [its own fix](0.6-overturned-stage-saves-nothing.md).
