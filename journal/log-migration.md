# Opening the logs of earlier releases

## Problem

In 0.3.0, rules for earlier releases were in 14 files: a second escrow rule, waivers, a price of 0 that selected them, and their
counterparts in the checker. 0.4.0 changes more. It has one kind of check instead of five lists of audit outcomes, and a flag closes checks.
Balances are a function of the log, and a lab may already have paid them, so an old log must give exactly the old balances.

## Options

| Option | Outcome |
|---|---|
| A command that rewrites the log | Not built. Archives are compared byte by byte with etcd and with each other, and entries name records by hash. Every coordinator, referee, backup and cache would have to be rewritten at once, and an interruption would leave a run with two logs |
| Convert old outcomes to check events, and apply today's rules | Not exact. The escrow of 0.2.0 counted updates, a mismatch voided one update, and an overturn reopened audits |
| Store the old balances in one entry | Not built. Computing them needs the old rules anyway, and old payout periods need the balances after every step |
| A frozen copy of the old ledger | Exact, but 470 lines that duplicate most of today's |
| **Convert when reading, and apply the old rules in a subclass of the ledger until `LogUpgraded`** | One module of about 250 lines. No stored byte changes |

`AuditOutcomes` starts with the format's number, so no old record can decode as a new one by accident.

## Evidence

The three stored runs have few events, and no overturn, waiver or restore. 0.3.0 therefore wrote 400 random logs of 24 steps with all kinds
of events, and exported each by node, by hop and for a period. The migration reproduced all 1,200 files byte for byte. Eight of the logs are a test.

The checker has no copy of the old rules. For old steps it still compares rows with saved hops, totals with earnings, and final credit with passed
audits. It no longer examines when their credit left escrow, why it is void, their prices, or their optimizer states.

## Audits that are open at the upgrade

0.4.0 cannot replay old work, because receipts and tensor formats changed.

| Option | Outcome |
|---|---|
| Pay everything | It pays a sampled update without a pass, against promise 4 |
| Void the escrow as `unverified`, as when the lab loses a step | About 100 updates of each audited node would wait for the operator |
| **Void only the audited updates, as `unverified`** | A cheater that has abandoned an audit keeps the rest of its escrow, once in a run |

0.5.0 does this only on request, and otherwise [refuses the upgrade](bugs/K33-upgrade-voids-audited-updates.md).

## What failed

The first version relied on the leader appending `LogUpgraded` at once. A resumed run still flagged honest workers with "a tensor chunk has
an invalid header". The probable cause is that a restarted coordinator keeps its roles, so its supervisors assigned the old audits before that
entry. The migrated ledger now lists no open check at all.
