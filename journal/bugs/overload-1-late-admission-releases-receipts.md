# A late admission released receipts that a later update had committed to

**Found by** an independent run of 1,008 workers on an overloaded machine.

**How it showed.** Once: the referee's check of a receipt of an online worker was "not served", and its escrow expired. That run was not repeated, so it is not known which cause below it met.

**Cause.** Reading found three. Any refusal under load counted as withheld ([ledger-7](ledger-7-relay-refusal-voids-credit.md)). A worker could return to a deposed supervisor ([history-5](history-5-deposed-supervisor-voids-credit.md)). And an admission released its update's receipts, even if the worker had dropped that update and repeated the hops in a later one, whose screen then selected one of them. The evidence of a dropped hop, the other lead, is kept for as long as a supervisor can select it.

**Fix.** Receipts are released when the log resolves their admitted update, and not while another unresolved update has them.

**Cost.** They stay in memory about a step longer. The copies for a salvage already held their tensors.

**Test.** `test_late_admission_of_a_dropped_update_keeps_the_receipts_that_a_salvage_shares`.
