# The upgrade from 0.3.0 voided audited updates

**Found by** the developers, as a known limit of the [migration](../log-migration.md).

**How it showed.** The first leader of a later release closed every open audit without a verdict, and those updates became `unverified`.
`admin compensate --all` then paid them, also for a node that had abandoned its audit.

**Cause.** Later releases cannot replay the work of 0.3.0, and converted its files before anyone could decide otherwise.

**Fix.** A coordinator, supervisor host or referee refuses to start if the upgrade would void credit, before it converts a file. The message gives the procedure that closes the
audits under 0.3.0: a pause, and then a rollback to the latest step, whose records carry the results. On real processes with `audit_rate = 1`, that took 138 open audits
with 520 credits to none, and the upgraded run trained on without void credit. 0.3.0 still opened the refused directory.

An absent worker's audit stays open until its deadline, and the workers of a stored run may be gone, so `--void-open-audits` upgrades as before. A node whose silence
0.3.0 had logged, which it does after 1/16 of the deadline, then has `needs_review`. It keeps the rest of its escrow, because its deadline had not passed.
`swarmpipe local --resume` does not refuse.

**Failed.** A pause alone: 0.3.0 logs passes only with a step, and all 138 audits were still open after 40 s.

**Rejected.** Treating the updates as unsampled, which pays a sampled update without a pass.

**Cost.** A pause and a rollback before the upgrade, and one more replay of the log. No entry changes any credit differently, so no closed period changes.

**Test.** `tests/compatibility/test_open_audits.py`.
