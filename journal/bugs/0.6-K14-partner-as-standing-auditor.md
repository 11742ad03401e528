# K14: a forger saves tiles that its partner audits (open)

**Found by** [the attacks on tiles](../tile-attacks.md).

**Cause.** In a small stage a tile keeps its auditor, so that its state need not move. The aggregator therefore knows who will probably audit it.

**Failed attempt.** Every tile got a new secret auditor in every step, by `state_backup_steps = 1`. In the test's four simulated seeds, the pair then saved 0 of 5 forged tiles, against 4 of 9, and was flagged in each run either way.
That would pass the test by luck of its seeds: the new auditor is the partner in one draw of five. It also raises a replica's upload in a round from 416 to 630 MB with six replicas ([computed](../tile-sketches.md#bytes)). It was not kept.
Stages of `20b` with 45 or more replicas, such as the client's, already work this way.

**Why no fix exists with peers as auditors.** Any set of auditors can consist of partners. Only a replay of every tile at the lab excludes that, and it would download every stage's inputs or sums in each step.

**Test.** `test_forged_tile_with_a_partner_as_standing_auditor_is_not_saved`, an expected failure.
