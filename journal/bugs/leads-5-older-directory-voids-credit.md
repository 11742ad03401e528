# An older copy of a worker's directory voided the escrow at once

**Found by** an independent test of earlier leads.

**How it showed.** A worker that returned with a copy from 10 steps earlier lost all pending credit within 14 s.

**Cause.** It answered that it lacked the evidence of its open audits.

**Fix.** A process's first `Register` lists its stored evidence, and until its first session it answers no request with an empty reply. The supervisor rejects it if an open audit needs more, before it can supersede the latest copy. `--forfeit-audits` accepts the loss.

If no copy has the evidence, the escrow still expires at the deadline. Waiving the audit would let every cheater delete its evidence.

**Cost.** Such a worker exits until the volunteer decides. One field on the wire.

**Test.** `test_older_directory_is_refused_while_audits_are_open_unless_it_forfeits_them`.
