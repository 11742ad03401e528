# The independent check of 0.6.0

## Problem

0.6.0 has a new store, a new log format, held credit and late flags, and runs with 10,000 workers on about 100 machines. The earlier independent checker
read every event file, knew nothing of the store, and drove commands that no longer exist. `swarmpipe check` shares no decision code with the coordinator,
but it has the same authors, decoders and assumptions. This check was written from the brief and the manual, without any part in the product's code.
I read that code for the stored formats and the price of a hop, so those are not independent.

Its first version left out payouts, upgrades, updates of the workers, real power losses and rules 2 to 5. The check of the release adds them, except rule 3 and parts of the other rules. One command repeats its labs:

```sh
python -m benchmarks.independent_check.run NEW_DIRECTORY --previous-python V050/.venv/bin/python
```

## What is promised

| Source | Promise | What the checker compares |
|---|---|---|
| Promise 1 | Three unflagged hosts store a step before its commit | Each record's holders with their own `step_stored` times and their true hosts. For the last step, it hashes a synced snapshot and every later update on their disks |
| Promise 1 | The store has the step first | A majority's checksums of every entry, record and flag's evidence, its files of the last step, and the write time of each retained update |
| Promise 1 | Training never resumes from an earlier step, and a rollback is a copy | Every step that a node applied or a command reported, with the final log |
| Promise 2 | No gradient is older than K steps | Every hop's header and lease. For the traced batches, also the weights of each pass on the path, as its node recorded them |
| Promise 3 | No hop is saved twice, and no batch is leased again too early | All leases and records, and the dataset positions in the ledger |
| Promise 4 | Only saved and verified hops are credited, once | Each row of `ledger export --hops` with the log, and each balance with its hops and audits |
| Promise 4 | Nothing of a flagged node enters a later step | Dependencies, aggregators, traced paths, and the ancestry of each optimizer state |
| Promise 4 | A detected forgery earns nothing | The rows with what each cheater recorded as forged. No such hop may pass an honest audit, and nothing behind a failed or open check may be final |
| Promise 5 | A step has one content, and only a majority saves | All archives, the roots that workers applied, exported models, and each coordinator's `step_saved` with the injected outages and partitions |
| Rules 1 and 6 | No honest node is flagged or has void credit, and no conviction is lost | The log and the ledger with the true strategies, and the referees' events |
| Promise 5 | The store has one log | Every intact entry of every copy with the log. Only a fenced lab may have left another |
| Rule 1 | No crash or power loss costs an honest worker its evidence | A worker whose directory was never replaced ends without pending credit, and only an owner's `--forfeit-audits` precedes a forfeit |
| Rule 2 | No report, restart or failover lowers a node's audit rate, and no node audits itself | Each node's sampled updates with `audit_rate`, by Chernoff's bound, and the auditors of each check |
| Rule 4 | Handed-over state is committed to | The parent of each tile's optimizer state with the roots in the log |
| Rule 5 | A working node keeps a stake, and forging loses money | The pending credit behind each release in `ledger export --transfers`, and each strategy's paid forgeries with its void credit |
| Manual | Final credit never falls, and a rollback takes effect once | Each polled export with all that returned before it started, and the commands with the log |
| Manual | A volunteer sees the lab's ledger | Each `volunteer ledger` with the operator's earlier and last exports |
| Manual | No credit is paid twice | Each file's totals with the sum of all earlier files and the paid period of 0.5.0, and with every later export |
| Manual | No credit is lost to a payout | Each file with every earlier export, and all files with the last ledger. The numbers have no gap |
| Manual | A payout has one content, equal shares, and keeps its budget and minimum | All copies and reprints of a number, and the amounts with a division of the budget |
| Manual | A closed period never changes | Its first export, by 0.5.0 too, with those after each fault, the upgrade, and both kinds of restore |
| Manual | The first payout after an upgrade or a lossy restore asks what was paid | A command without that option must write no file |
| Changelog | An upgrade keeps the run, and can be interrupted | The rules above over the converted log, and the result after a power loss at each rename with an uninterrupted one |
| Manual | Workers update themselves, and lose no credit by that | The releases in `status`, and the fate of each hop that was computed meanwhile |
| Manual | A lab recovers by itself, workers exit with 0 at the finish, and no command prints a traceback | Two steps within 150 s of each fault, the exit statuses, and every reply |

## Design

`benchmarks/independent_check` has the checker, which imports nothing of swarmpipe, and the drivers, which import only the testbed's cheaters, its simulator and its S3 server, and the tests' creation of a build.

| Option for many machines | Why not |
|---|---|
| Copy the disks | They have gigabytes, and only 64 MiB could be collected |
| Read the testbed's bundles | Their list of rebuilt steps is the product's own statement, and they have nothing of the store |
| Record a hash of each pass's path | A walk along each pass's two neighbours needs no path, and trusts no claimed one |
| **One summary a machine, then a join** | Chosen. `summarize.py` hashes the disks in place. It samples only the passes, by whole batches and with a power of two, so machines need not agree on a period |

`plant.py` plants 31 violations in a correct run and 7 in its payouts, one at a time, and the checker names the rule of each. It also reported one changed bit in the workers'
checkpoints, and in two copies of the store. Its cost was 9 µs a hop, or 21 µs if the hop is traced (measured on a run of 7,443 hops).

`lifecycle.py` runs the production commands in network, mount and process namespaces of its own: three coordinators with etcd, two referees, a portal, ten honest workers on real builds, and a new cheater for every second fault.

1. With `--previous-python`, 0.5.0 trains, survives kills, and exports a period that counts as paid. The lab then follows the changelog's five steps. The first `admin upgrade` is killed, and the power fails after the second. A lab with a bucket moves there by a restore.
2. Each fault occurs once, in random order: kills, pauses, a partial and a total power loss, old and empty caches, whole old and empty directories of workers, a referee's old directory, a replaced coordinator, flipped bits, a crash of the bucket,
   a rollback during crashes, an overturn, a restore while the old lab runs, a calm update of the workers, and one with two total power losses.
3. Meanwhile two operators compete for payouts, and half of their commands get SIGKILL near the commit. A third client polls `status`, the ledger, closed periods, `volunteer ledger` and `export`.
4. The run finishes during a power loss. Then the lab and its store are deleted, and a backup that lacks the last steps and payouts is restored. It trains, compensates, pays and finishes again.

| Option for a power loss | Why not |
|---|---|
| SIGKILL alone | The kernel still writes everything |
| The testbed's truncation of unsynced files | It relies on the product's own marks, and loses no rename and no write of SQLite or etcd |
| One file system for all processes | Any process's fsync commits the others' renames |
| **One ext4 image a machine, shut down without its journal's flush** | Chosen. `noauto_da_alloc` and a commit interval of 600 s leave only fsync. The event files are copied past the loss, because they are the record |

Partitions, full disks, clock skew and rounds with sketches come from `swarmpipe local`, with `scenario.toml`, `partitions.toml`, and the scenarios of `benchmarks/random_scenario.py` with a fault of the store added.

## The release

Each row is one measurement on three or four shared cores. The release's source is that of e87c3184. Payouts include those after the lossy restore.

| Commit | Run | Steps | Saved hops | Payouts | Verdict |
|---|---|---|---|---|---|
| 5663f90f to be17e6a0 | Four labs, two with a bucket and three from 0.5.0 | 579 | 127,168 | 409 | No violation |
| a391122f | A power loss at each of 66 renames of `admin upgrade`, and after its end | | | | All 67 results equal the uninterrupted one |
| Up to ec82e6d3 | Three scenarios and 100 simulated seeds | | | | No violation. One scenario had not finished 85 s after the request |
| 6a4d71aa | Directories, from 0.5.0, every fault | 232 | 71,012 | 212 | **Failed** at the finish: a worker without its checkpoints kept 951 credits held. No other violation |
| 6a4d71aa | A bucket | | | | Void: the driver could not unmount a disk |
| 6a4d71aa | The same seed again, every fault | 234 | 49,921 | 187 | No violation |
| dcf6f1f5 | Directories, from 0.5.0, a calm update and a total power loss | 92 | 30,922 | 80 | No violation |
| **e87c3184** | Directories, from 0.5.0, every fault but the calm update. It repeats the failed run, with the replaced expectation below | 166 | 47,278 | 139 | No violation. Two workers without their checkpoints forfeited |
| **e87c3184** | A bucket, with a total power loss, empty caches, its crash, a restore and old directories | 46 | 8,847 | 57 | No violation |
| **6a1a48a8**, the same source | `partitions.toml`, `scenario.toml`, and a random scenario with sketches | 74 | 28,403 | | No violation, and 13 steps were saved during partitions. All 38 planted violations were found |

No credit was paid twice, no payout omitted any, and no closed period changed. No honest worker was flagged, and none lost evidence in a power loss.

**Rule 5.** In these labs, undetected forgeries earned 19 credits, all in one run, whose three forgers of that strategy lost 493. But these are few and mostly gross forgers, at five times the default `audit_rate`.
In the last scenario with sketches, `sketch_collusion` earned 143 of 6,218 final credits with forged contributions, and lost nothing in its 12 steps. It computed its hops, so that saved it no work.

**Updates of the workers.** In five calm updates, 91 of 57,890 honest hops were unpaid. Thirteen had crossed a cheater that was flagged then, and one is unexplained. The other 77 were in four late contributions on three overloaded cores, before those workers left.

**10,000 workers.** The release's run at that size has no verdict: its machines' time ended during the join, and the record was too large to fetch. The last one that was judged is that of 42af1a2c, below.

### Findings

| Found by | Fault | Outcome |
|---|---|---|
| Reading cd2ff515, and then a test with a real coordinator | A coordinator that rebuilt its archive during a command answered from its shorter index. A closed period was then empty, so `--paid-through` could have paid it twice | Fixed by d46722d4, before any release |
| The lossy restore | `admin compensate --all`, the manual's remedy, was refused in one of two training labs, because the amount included the escrow behind routine checks. A success paid that escrow unchecked | Fixed by 78ad9bde. It has succeeded in every lab since |
| Empty caches | A worker recomputes a contribution from its checkpoints, and does not fetch them from the store. If only those are deleted while such a check is open, it exits at every start until its owner forfeits | Not changed. The credit is held, as rule 6 says. My guess that checkpoints are a cache was wrong. The driver now forfeits after an exit within 45 s of that fault, and after no other |
| Random scenario 902 | The finish still waited for the check of an update of 39 hops, whose worker served everything slowly | Probably the victim of `flood_downloads`, within the check's timeout of up to 120 s. Not confirmed |

This check did not find the duplicated entries that ccb181c8 fixed; the simulator did. It had no rule for a second entry at one index, and has one now.

## Earlier runs

Each run is one measurement. Apart from the findings and errors below, neither checker reported a violation, an honest flag, honest void credit or final credit for a detected forgery.

| Commits | Runs | Steps | Saved hops |
|---|---|---|---|
| 9ce214c4 to 65158734 | 13 of `swarmpipe local`, one of them as 12 machines on loopback; 6 labs; over 180 simulated seeds | | |
| 0009d783 | 4 of `swarmpipe local`, two with sketches and one with a bucket; 2 labs, one with a bucket | 115 | 22,579 |
| d135d2f0 and e754d025, with the last fixes | 3 of `swarmpipe local`; 1 lab with a bucket; 40 simulated seeds; the planted violations | 81 | 22,149 |
| 42af1a2c, 10,008 workers on 86 machines without faults | Every hop was traced, and the join took 177 s | 48 | 2,836,544 |
| 42af1a2c, the same with churn, lab failures and 744 keys of cheaters | One batch in 16 was traced, and the join took 178 s | 92 | 6,304,434 |

The three labs of the second and third rows also answered 179 polls of the ledger, 442 of the status and 66 exports of the model.
In the two short runs with sketches on 0009d783, the contributions of `sketch_collusion`, which no check found, earned 65 of 3,844 and 110 of 3,678 final credits. In the other runs of those rows, they earned nothing.

[The run with 10,008 workers and faults](where-the-time-goes.md) finished with 423 flags, and 97.5% of the honest credit for hops was final. The rest was held, for 584 nodes with an open check.
1.7% of the traced honest hops were never paid. Undetected forgeries earned 5,628 of 6,276,125 final credits. Of those, 5,584 went to three strategies that compute true hops and forge
their contributions: `restart_when_checked`, `withheld_contribution` and `bad_contribution`. Only two such keys were flagged, so that sample is too sparse for a run of this length.

One early lab saved only two steps in 150 s, while its workers missed heartbeats for lack of CPU time. It was stopped, and counts as no evidence of progress.

## Earlier findings

None broke one of the five promises. These three were found while 0.6.0 was still changing.

| Found by | Fault | Fix |
|---|---|---|
| Reading 9a3e3d17 | One tile without a present holder of its state stopped every stage for 45 s. At 10,000 workers, churn causes about one such tile a step (projected), and a colluding pair could in every step | d0499b2a: such a tile gets no update, and a round waits only for over a tenth of a stage |
| Seed 7300015 on 9077745d | A connected cheater that served a few bytes of evidence delayed the finish by over 120 s | ca8abb8f: a held check gets no extension |
| Seed 7300047 on 9077745d | An honest aggregator was suspended at once for a late report, in a stage with a silent, suspended holder of states | 7022558a: one that fetches a state is suspended only after repeated failures |

Both seeds passed on later commits before their fixes, because any change of the protocol changes what a seed draws. So they do not confirm the fixes.

A testbed node once printed a traceback from its shaped link as it exited, with status 0. 8b94c689 fixed that.

Review also found that a penalty for late replays blamed only the auditor, although the aggregator can cause the same delay (fixed by 81b42c85), and that the test
which replaced an expected failure had dropped its bound of 1.25 times (restored). One limit remains unmeasured: colluders who withhold their sketches from chosen aggregators
lengthen those replays, which may omit up to an eighth of a stage's tiles in a step.

## The checker's own errors

- It reported two balances that were 8 credits too high. The run had stopped after the store had its last entry and before any archive did, and the export includes that entry.
- It reported early leases after a change of `arithmetic`, which closes all leases.
- It missed the last entries in a bucket, because the driver copies the bucket by a backup, which appends entries itself.
- It showed the ledger's `refused` as unpaid work, although a refused hop is often repeated and paid. It now follows each traced batch: 24% became 10% in one run with 76 cheaters among 200 workers.
- It expected the evidence of an overturned flag, which the store releases, and a time in the store for the 24 steps of 0.5.0, which had no store.
- One planted violation expected a rule that the run could not break, although three other rules reported it. It now expects one of those.

## What was not checked

- **The arithmetic.** The checker hashes a snapshot and its updates, but does not apply them, and does not replay evidence. `swarmpipe check` does both.
- **Rule 3.** Its 85% and 0.02 nats need twins of about 1,000 steps on idle cores. Only [the project's own runs](../docs/benchmarks.md#bounded-damage) test it.
- **Rules 2, 4 and 5 as general statements.** It judges the outcomes of about a dozen of the testbed's strategies. It does not test that a penalty outlasts a failover, the rate on probation, the escrow's exact size, or the bounds of handed-over values.
- **The bounds on local weights** in promise 2, and that a dropped update leaves them.
- **Progress.** The cores were shared with other jobs. The driver requires two steps within 150 s of a fault, and the checker only prints the longest gap.
- **A disk that lies.** A power loss drops what the kernel had not written, but tears no sector, and the killed processes' connections close. The bucket only crashed, and never lost power. Only SeaweedFS served it.
- **Payouts during a partition.** The labs have pauses, but no partitions, and the scenarios have no payouts. All accounts join with one trusted invite, so signup, suspensions, appeals and the rule of different accounts for holders were not exercised.
- **After a lossy restore,** only the payouts and closed periods are judged independently, beside `swarmpipe check`.
- A tampered or crashing release, the installer, other systems than Linux, upgrades from before 0.5.0, a restore to new addresses, five coordinators or one in a lab, GPUs, NAT and relays.
- The order of a write and its commit in a bucket, whose copy has no times, and in a restored lab. On several machines, that order has a tolerance of 0.1 s.
