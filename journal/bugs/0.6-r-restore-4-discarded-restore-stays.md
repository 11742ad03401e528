# r-restore-4: a discarded restore of the real backup makes later restores lossy

**Found by** an independent review of the rewritten restore. **Only its false report is fixed.**

**How it shows.** A backup is restored out of the lab's reach, and the output is deleted. A later restore of the healthy lab from that backup keeps all its entries, but gives the run a new id, and asks for the last payout. It also said that the old lab was not fenced, although it had fenced it.

**Cause.** The first restore leaves its `Successor` in the backup. Nothing shows that its lab never ran: an output is also deleted once it has been copied to its machines.

**Fix of the report.** The outcome names each store that has taken the marker, and says that it is a later lab that is not fenced.

| Option for the rest | Why it was rejected |
|---|---|
| A later backup of the old lab clears the record | A lost lab that returns with its scheduled backup would clear the record of its real successor, and a restore would ignore that lab without a word |
| The same, since [every restore guards its payout](../payout-evidence.md) | Workers that have been in the successor have released the evidence of their open checks, which would hold all their later credit. With those detached too, only the run id differs from a lossy restore |

**Tests.** The three cases with `LATER_LAB` in `tests/cli/test_restore_proof.py`. The expected failure is `test_restore_of_a_healthy_lab_is_lossless_after_a_discarded_restore_of_its_backup`.
