# A reinstalled lab could start the run anew

**Found by** the developers, as a known limit.

**How it showed.** With every surviving archive offline, an empty lab started at step 0, and a survivor that returned later was spliced or ignored.

**Cause.** Survivors were asked only while the log was empty.

**Fix.** Partly fixed. A referee or supervisor host that returns, or a running worker with a receipt, now ends the coordinators, and its archive is never extended. Until
then the empty lab is a new run without invites.

**Rejected.** A first start that waits for every coordinator and referee. It would end starts with a part of the lab, and still miss a survivor whose address was
reinstalled.

**Cost.** None.

**Test.** `test_coordinator_with_an_old_disk_waits_for_the_referee_and_then_refuses` covers the returning referee.
