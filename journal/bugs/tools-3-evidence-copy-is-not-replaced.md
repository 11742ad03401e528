# Two replacements in a row lost a flag's evidence

**Found by** an independent test of the operator's tools.

**How it showed.** The coordinator with the second copy was replaced, and later the only referee. `admin evidence` then found no file.

**Cause.** Only referees repaired their copies. A restored or upgraded lab with one referee never had a second one.

**Fix.** Every 10 s, each coordinator lists the other nodes' evidence, and copies that of a contestable flag which only one of them has. It uses at most a tenth of its free space, and deletes nothing for it.

**Cost.** One request to each lab node every 10 s while a flag is contestable, and further copies during a referee's outage.

**Test.** `test_second_copy_of_evidence_is_replaced_after_its_loss` in `tests/testbed/test_evidence_copies.py`.
