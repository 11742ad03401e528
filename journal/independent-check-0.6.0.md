# The independent check of 0.6.0

## Problem

0.6.0 has a new store, a new log format, held credit and late flags, and runs with 10,000 workers on about 100 machines. The earlier independent checker
read every event file, knew nothing of the store, and drove commands that no longer exist. `swarmpipe check` shares no decision code with the coordinator,
but it has the same authors, decoders and assumptions. This check was written from the brief and the manual, without any part in the product's code.
I read that code for the stored formats and the price of a hop, so those are not independent.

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
| Manual | Final credit never falls, and a rollback takes effect once | Each polled export with all that returned before it started, and the commands with the log |

## Design

`benchmarks/independent_check` has the checker, which imports nothing of swarmpipe, and three programs that do: `lab.py`, `join.py` and `seeds.py`.

| Option for many machines | Why not |
|---|---|
| Copy the disks | They have gigabytes, and only 64 MiB could be collected |
| Read the testbed's bundles | Their list of rebuilt steps is the product's own statement, and they have nothing of the store |
| Record a hash of each pass's path | A walk along each pass's two neighbours needs no path, and trusts no claimed one |
| **One summary a machine, then a join** | Chosen. `summarize.py` hashes the disks in place. It samples only the passes, by whole batches and with a power of two, so machines need not agree on a period |

`plant.py` plants 28 violations in a correct run, one at a time, and the checker named the rule of each. It also reported one changed bit in the workers'
checkpoints, and in two copies of the store. Its cost is 9 µs a hop, or 21 µs if the hop is traced (measured on a run of 7,443 hops).

`lab.py` runs the production commands on loopback: three coordinators with etcd, two referees, ten honest workers and five cheaters. It kills and pauses random sets of them, crashes all,
gives them old and empty stores, caches and checkpoints, flips bits in one store, crashes the bucket, rolls back during crashes, and restores a running lab from an old backup.
Meanwhile it polls `status`, `ledger export` and `export`. Partitions, power cuts, full disks and rounds with sketches come from `swarmpipe local`, with the scenarios of `benchmarks/random_scenario.py` and a fault of the store added.

## Results

Each run is one measurement. Apart from the findings and errors below, neither checker reported a violation, an honest flag, honest void credit or final credit for a detected forgery.

| Commits | Runs | Steps | Saved hops |
|---|---|---|---|
| 9ce214c4 to 65158734 | 13 of `swarmpipe local`, one of them as 12 machines on loopback; 6 of `lab.py`; over 180 simulated seeds | | |
| 0009d783 | 4 of `swarmpipe local`, two with sketches and one with a bucket; 2 of `lab.py`, one with a bucket | 115 | 22,579 |
| d135d2f0 and e754d025, with the last fixes | 3 of `swarmpipe local`; 1 of `lab.py` with a bucket; 40 simulated seeds; the planted violations | 81 | 22,149 |
| 42af1a2c, 10,008 workers on 86 machines without faults | Every hop was traced, and the join took 177 s | 48 | 2,836,544 |
| 42af1a2c, the same with churn, lab failures and 744 keys of cheaters | One batch in 16 was traced, and the join took 178 s | 92 | 6,304,434 |

The three labs of the second and third rows also answered 179 polls of the ledger, 442 of the status and 66 exports of the model.
In the two short runs with sketches on 0009d783, the contributions of `sketch_collusion`, which no check found, earned 65 of 3,844 and 110 of 3,678 final credits. In the other runs of those rows, they earned nothing.

[The run with 10,008 workers and faults](where-the-time-goes.md) finished with 423 flags, and 97.5% of the honest credit for hops was final. The rest was held, for 584 nodes with an open check.
1.7% of the traced honest hops were never paid. Undetected forgeries earned 5,628 of 6,276,125 final credits. Of those, 5,584 went to three strategies that compute true hops and forge
their contributions: `restart_when_checked`, `withheld_contribution` and `bad_contribution`. Only two such keys were flagged, so that sample is too sparse for a run of this length.

One early run of `lab.py` saved only two steps in 150 s, while its workers missed heartbeats for lack of CPU time. It was stopped, and counts as no evidence of progress.

## Findings

None broke one of the five promises. These three were found while 0.6.0 was still changing.

| Found by | Fault | Fix |
|---|---|---|
| Reading 9a3e3d17 | One tile without a present holder of its state stopped every stage for 45 s. At 10,000 workers, churn causes about one such tile a step (projected), and a colluding pair could in every step | d0499b2a: such a tile gets no update, and a round waits only for over a tenth of a stage |
| Seed 7300015 on 9077745d | A connected cheater that served a few bytes of evidence delayed the finish by over 120 s | ca8abb8f: a held check gets no extension |
| Seed 7300047 on 9077745d | An honest aggregator was suspended at once for a late report, in a stage with a silent, suspended holder of states | 7022558a: one that fetches a state is suspended only after repeated failures |

Both seeds passed on later commits before their fixes, because any change of the protocol changes what a seed draws. So they do not confirm the fixes.

A testbed node once printed a traceback from its shaped link as it exited, with status 0. That is open, as `tests/known_bugs/test_shaper_exit.py`.

Review also found that a penalty for late replays blamed only the auditor, although the aggregator can cause the same delay (fixed by 81b42c85), and that the test
which replaced an expected failure had dropped its bound of 1.25 times (restored). One limit remains unmeasured: colluders who withhold their sketches from chosen aggregators
lengthen those replays, which may omit up to an eighth of a stage's tiles in a step.

## The checker's own errors

- It reported two balances that were 8 credits too high. The run had stopped after the store had its last entry and before any archive did, and the export includes that entry.
- It reported early leases after a change of `arithmetic`, which closes all leases.
- It missed the last entries in a bucket, because `lab.py` copies the bucket by a backup, which appends entries itself.
- It showed the ledger's `refused` as unpaid work, although a refused hop is often repeated and paid. It now follows each traced batch: 24% became 10% in one run with 76 cheaters among 200 workers.

## What was not checked

- **The arithmetic.** The checker hashes a snapshot and its updates, but does not apply them, and does not replay evidence. `swarmpipe check` does both.
- **Real power losses.** The testbed truncates unsynced files, and all local runs were on a RAM disk. The earlier schedules for ten disposable machines are in the history before f6643195, and were not run.
- **Progress.** The cores were shared with other jobs, and workers often waited longer for one than they ran. Gaps between saves therefore say nothing, and the checker only prints the longest.
- **The escrow's size,** and rules 2 to 5, which are expected values over long runs. It tests only that no credit is final behind a check without a pass.
- Payouts, compensation, overturns, upgrades, a restore that loses entries, a replaced etcd member, five coordinators on one machine, NAT and relays.
- The order of a write and its commit in a bucket, whose copy has no times. On several machines, that order has a tolerance of 0.1 s.
