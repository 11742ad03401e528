# A check that opened after a drain held an honest worker's credit

**Found by** [the fix of K38](0.6-K38-drain-leaves-credit-held.md), which left these cases.

**How it showed.** In a scripted stage, a worker could leave while a screen of it was running, or just after a move. A false alarm, or a check that its former stage then logged, held its credit until it started again.

**Cause.** The supervisor refused a `Leave` only for the exact checks that it knew.

**Fix.** It also refuses while a screen is open, and for the first two steps of a node that has worked in another stage.

**Cost.** A drain can last one screen longer, or two steps after a move or after a failover of a moved node's supervisor.

**Test.** `tests/verification/test_departures.py`.

**What remains.** While no step is saved, a moved node does not wait. Its former supervisor logs checks within about a second then.
