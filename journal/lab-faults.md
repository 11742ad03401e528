# Broken links, resent commands and wrong clocks in the lab

## Problem

A test of 0.3.0 on ten machines kept the five promises' safety, but found stalls and repeated commands that no simulator seed had shown.
The simulator and the testbed only isolated whole groups of nodes, and their disks were either fast or full.

| Fault | 0.3.0 (measured once) | Now |
|---|---|---|
| The link between the leader and a supervising coordinator is cut | No save for as long as the cut, 102 s | A median of 10 s without a save, and at most 44 s, in 300 simulated sets of random cuts |
| Workers cannot reach their supervisor | 36 s without a save | About 11 s in the testbed, once |
| `admin rollback` while the leader's disk is slow | Five entries, three rollbacks, and exit 1 | One entry, also with a crashed or frozen leader or a lost reply |
| The leader's clock is 60 days ahead | A payout period closed | The log's time is unaffected with three coordinators |
| `ledger export` through a coordinator without a quorum | 1,897 of 2,979 credits, without a notice | An error |

## The soak

0.3.0 left 24% of the honest hops unpaid with steps of 0.2 s on two saturated cores, nearly all as stale. `scenarios/stress/short_step_soak.toml` repeats those settings in the testbed.
One run of ac6d9bb saved 3,384 steps and 92,315 hops in 40 minutes, with 80 joins. It left 0.41% unpaid, and nothing void. Supervisors refused 104 hops as stale, and workers dropped 76, together at most 0.2%.
Five gaps between saves exceeded 4 s, up to 16 s, each while churn had left a stage two hosts. 0.3.0 was not run on this scenario.

## Links

Liveness came from etcd, but stage records, leases and statuses travel on direct connections.

| Option | Verdict |
|---|---|
| Send records and statuses through etcd | Its gateway needs 0.13 s for each MiB, and a status has a whole roster every second |
| Relay messages through a third coordinator | No role would move, but five coordinators can need two hops, and the receiver could no longer authenticate the sender |
| Let the leader drop the supervisors that it does not hear | It misses a cut between two supervisors, after which a stage never learns of its successors' changes |
| Every process announces whom it does not hear, and roles go to a set in which all hear each other | Chosen. The announcements replace those of supervisor hosts, and also carry clocks and redirects |

A leader without direct links to a majority cannot replicate stage records, so it hands over. Making it stop its etcd heartbeat instead would
leave a lab without any leader whenever two of three coordinator processes are down. Requests of workers, referees and the operator are rare, so any coordinator forwards them.

A process reports a peer as silent only after twice the timeout. Otherwise, the first process to notice a crash looks like one end of a broken link, and may lose its own stages.
The first version announced the peers that it heard. A new supervisor host then needed a second election before it got a stage, because the others had not heard of it.

## Supervisors that workers cannot reach

0.3.0 waited until all stages of a process had been empty for 30 s, so a supervisor that two of three hosts reached kept its stage for ever. A worker that is
redirected again and again is direct evidence. Workers can fake it, so it counts only while the stage cannot save anyway.

With the workers' backoff of 4 to 8 s, two moves took over 60 s. I first made a worker return to the coordinator that had redirected it. `benchmarks/link_cuts.py` then found
7 permanent stalls in 200 random sets of cuts. In the one that I traced, the leader did not hear that coordinator. Workers now rotate over all coordinators, with a backoff of 1 to 2 s after a redirect.
All 300 seeds then recovered, but one took 267 s. A cut in one direction let a worker's registrations arrive, so it stayed in the roster. Only workers that have confirmed their session count now.

## Commands

| Option | Verdict |
|---|---|
| The leader remembers request ids | A failover forgets them |
| A request id in each of the 13 kinds of entry | It changes the stored format, and the state needs a table of recent ids |
| The command first reads the log's length with a quorum, and an equal entry from there on is its own | Chosen. Two concurrent equal commands merge, which is a valid order |

A timeout also cancelled the leader's handler, so on a slow disk no attempt could finish. The append now outlasts its request.

A disk that blocks raises no error, so a coordinator also gives up its roles when it neither reads nor applies the log for 6 s. That missed a leader
that blocked on its own copy of the stage records: it held the append lock, no entry arrived, and its reads kept succeeding (simulated). It now waits
5 s for that copy, and then commits on those of a majority of the coordinators.

The leader assumed that replicas serve recent steps, which fails after a restart or a join. It cannot ask them, since most are behind NAT.
A rollback therefore always needs the referees' copy, and `admin steps` lists exactly what is accepted.

## Clocks

| Use of a wall clock | Now |
|---|---|
| The time of a step, a flag or an appeal | The median of the lab's clocks |
| `rebalance_after_s` | Training time from the log, plus monotonic time |
| A new key's generation | At least the minimum in the log. A key from a clock that was ahead used to outrank all later ones |
| The first step number after a restore | Still the operator's clock, since nothing else knows how long the old lab ran |

## A restore that keeps the volunteers

An invite pins the certificate authority, and a restore created a new one, so 4,000 volunteers needed new invites and empty directories.

| Option | Verdict |
|---|---|
| Keep the authority | Every old lab key would have to be retired, also at relays, which have no log. Node ids that the backup lacks would be issued twice under valid certificates |
| The new lab proves that it knows the hash of the worker's invite token | It needs no key, but then every copy of the log can impersonate the lab |
| Put a key into each backup | It always works, but backups become secrets, and an admin key could obtain one |
| The old authority signs the new one's key, inside the new certificate | Chosen. Old certificates are invalid, a worker joins again with its key, and no message changes. The operator must keep one directory offline |
