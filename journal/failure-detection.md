# Failure detection and recovery

**Problem.** The core was written in one pass and had run under few faults. Traffic must leave a failed worker within
3 s, a leader must be replaced within 10 s, and a healed partition must be useful within 30 s. Every figure here is
measured with `benchmarks/faults.py` on 6 cores of a shared AMD EPYC virtual machine, one run each and on 4 of them in places, with `tiny` on
4 Mbps uplinks unless stated. No run violated a promise, before or after these changes. What failed was liveness.

## Frozen workers

A killed worker closes its sockets and is unwired in 0.1 to 0.3 s. A frozen one closes nothing.

| Option | Last microbatch routed to a frozen worker | Verdict |
|---|---|---|
| Senders stop at an overdue acknowledgement; the supervisor unwires when the session expires at 4 s | 4.6 s (worst of 3) | A sender with nothing outstanding learns nothing, and one whose send times out tries again |
| A session timeout of 2 s | not run | A session that ends leaves the round. At `20b` that discards minutes of upload for one late heartbeat |
| **Unwire at half the timeout, end the session at the whole** | 1.9 s (worst of 108), from senders that were awake | Chosen. A false alarm costs two wiring messages |

**Wrong guess.** That run's p99 was still 6.3 s, and CPU starvation looked like the cause. It was not: each of the 26
late microbatches came from a sender that had itself woken less than 0.7 s earlier, with the wiring from before its
sleep. It also computed the microbatches in its inbox, which their senders had long since rerouted (308 lost claims). A
worker now notices that it has overslept its session, refuses its inbox and waits for new wiring.
The p99 became 1.9 s, with 44 lost claims; that run also had idle cores.

It still loses 6.8% of `(batch, stage)` pairs, at one failure every 1.3 s. Supervisors refused 301 hops for a duplicate
batch. The likely cause is a woken worker that finishes a backward pass for which a substitute was found, which costs
the whole update. Dropping its open hops on waking would trade those for lost gradients, and was not tried.

A worker that merely loses its supervisor keeps its wiring. Stopping there would turn each failover into an outage.

## Catching up

After a 45 s partition, eight first-stage workers registered within 2.3 s and then never worked again in the remaining
35 s. Each asked four sources for 15 updates at once. The replies queued on the sources' uplinks for longer than the
3.4 s timeout; abandoned replies were still sent; slow requests were repeated elsewhere after 1 s; and one failure
cancelled the batch. The sources sent 1 MB every 5 s and nobody advanced: congestion collapse. It took the second
partition of the run to show it. The first had healed in 18 s and met the target.

| Change | Why |
|---|---|
| One open request a source, across all blobs | The queue at a source is at most one request a joiner |
| A timeout of 60 s, not 3 | Abandoning a request frees nothing. The transport detects a dead peer, and a duplicate covers a slow one |
| Each further duplicate waits twice as long, scaled by the chunk's size | A 5 MB tile was requested again every second |
| The largest tiles first; all sources dialled at once; updates fetched beside the snapshot | They shorten the tail and remove round trips |

They were made together and not measured one by one. 90% of workers were useful after 16.5 and 14.0 s, against 18.1 s
and never. On `medium` with default links, a joiner loaded the weights in 3.8 to 6.0 s, against 5.5 to 7.8 s, and the
6.9 s target was met by 7 of 8 joiners, against 3 of 8. A later run met it with 6 of 8.

The first run's miss joined seven steps after a snapshot, so it needed 21 MB of updates beside 49 MB of weights, and a round started
during its download. Serving the current weights from memory would remove the updates, but they change in place at each
step, so a download that spans a commit would start again. More frequent snapshots (`snapshot_steps`) trade disk writes
for this time.

Sources now rebuild a recent step from their snapshot and updates, one tile a request, which a commit does not disturb.
The joiner stores it as its first snapshot. The guess that the seven updates were fetched in sequence was wrong: they
were concurrent, and the cost was their bytes. Measured with the `benchmarks/join_download.py` of 0.3.0, alternating, three times each:

| Steps after a snapshot | Snapshot and updates | Latest step |
|---|---|---|
| 0 | 2.56 to 2.60 s | 2.54 to 2.59 s |
| 4 | 3.29 to 3.30 s | 2.55 to 2.64 s |
| 7 | 3.79 to 3.85 s | 2.62 to 2.65 s |

Such a joiner has no earlier updates to serve, so a replica that fails twice to get one downloads the latest step too.
The referee still prefers the snapshot, since audits need the steps in between.

## An outage inside the cut schedule

The leader delays each cut by the 98th percentile of recent gradient delays. After a stage was offline for 20 s, one
microbatch returned after 41 s, and the run saved two steps and then none for the remaining 17 s. The percentile is now
capped at three times the median; the longest gap after the resumption was 7.9 s.

## Found by reading

None of these had appeared in a run.

- **A commit after its holders had left.** A prepared stage can wait hours for another. Its proofs stayed valid while
  its holders departed, and joiners hold only the parent step, so the commit could replace a step that had copies by one
  that had none. A proof now lapses with its session, and the leader drops a record that is not repeated for 5 s.
- **Lost first wiring.** A worker ignores its supervisor until it has handled the welcome, three loop iterations after
  the reply arrives. Wiring in the same read was dropped, and a small stage's wiring never changes. Buffering at the
  worker was rejected, because its handlers do not exist before its first replica. The first heartbeat repeats the pushes.
- **Loops that ended silently.** Background tasks swallow a peer's errors, which is right for one microbatch and wrong
  for the loop that ticks all supervisors. Such loops now end the process.
- **A leader with a full disk** failed before each append, so the log never moved and it never noticed that it could not
  follow. It now commits on the others' copies, fails to archive the entry, and is replaced.
- **Optimizer state.** A draining aggregator left before its successor had fetched its state. Replaying a checkpoint
  aged stored states by up to 8 steps, which at `20b` exceeds their lifetime of 5.
- **Unbounded leases** while no step is saved, or to one greedy worker. A node gets at most what it could hold unsaved.
- **Bad input.** A middle stage could obtain a grant; a header could name 65,000 unknown nodes and inflate the record;
  an aggregator could commit to an empty state and crash its successor.
- **A new address** went unnoticed if the connection was replaced between two heartbeats.

## Timeouts at 20b

A step lasts 10 minutes, a round about 2, and a microbatch's round trip 7. Round, audit and gradient timeouts already
scaled. Session timeouts did not: 2.5 s without a reply made a worker drop the round's messages. They now follow
`heartbeat_timeout_s`, which is 15 s there. A new supervisor used to cut at once, up to 10 minutes before the other
stages; it now keeps the scheduled cut. A worker with a full disk downloaded an update again every 0.5 s; it now waits a
quarter of a step.

## Not done: draining before a move

A replica that moves loses its unsaved hops. Draining it first would idle it for K + 1 steps and delay the help for the
slowest stage by as long: 30 minutes at `20b`, to save 10 to 15 minutes of work in a stage that has a surplus. The
cost shows in short runs: one move of four replicas caused 94 of the 205 missing pairs of a calm 150 s run (1.3%).

## Results of 0.2.0

```sh
python benchmarks/faults.py --output-directory runs/faults         # all but the soak: 25 minutes
python benchmarks/faults.py --output-directory runs/faults soak    # 30 minutes
```

All figures in this table are measured at 0.2.0, with real processes on 4 to 6 cores of an AMD EPYC virtual machine that other jobs shared.
Round trips are 50 to 200 ms. `join` uses `medium` on default links (40 Mbps up, 200 down), with compute slowed five
times so that 24 replicas stay busy. The other [scenarios](../scenarios/faults) use `tiny` on 4 Mbps uplinks to spare the
CPU; their steps take 2 to 4 s. Each row is one run unless it says otherwise. No run had a violation, a crash or a flag.

| Scenario | Figure | Measured | Target |
|---|---|---|---|
| `reroute` | Last microbatch routed to a killed or frozen worker, p99 of 108 | 1.9 s | 3 s |
| | Missing `(batch, stage)` pairs, with one failure every 1.3 s among 48 workers | **6.8%** | 5% |
| `stage_loss` | Goodput over the survivors' capacity, 10 to 20 s after a third of a stage is killed; frozen | 1.10; 1.07 | 0.9 |
| `leader_failover` | The next leader's first save, over 6 kills and freezes, 2 of them inside a commit | 3.8 to 5.3 s | 11 s |
| `power_cut` | Resumptions from the latest saved step, at 10 phases of a save | 10 of 10 | all |
| | From the restart to the next save | 4.9 to 5.4 s | |
| `holders_offline` | From the return of one holder to the next save, for which other replicas must move | 12 s | |
| `partition` | Steps saved in 45 s by the side with the leader and 20 of 36 workers, cut both ways; one way | 0; 0 | 0 |
| | Steps saved by the other side | 10; 12 | 1 |
| | From healing until 90% of workers have completed a hop | 16; 14 s | 30 s |
| `epochs` | Repeated batches in 8 epochs under faults, two runs | 0; 0 | 0 |
| | Largest staleness of a saved hop, at K = 2 | 2 | 2 |
| | Missing pairs with faults, two runs | 3.4%; 3.7% | 5% |
| | Missing pairs in the calm twin, two runs | 0.5%; **1.3%** | 1% |
| `join` | From process start to the first microbatch, 8 joiners at commit 5884c9e: median; worst | 4.8; 5.7 s | 6.9 s |
| | The same until the weights are loaded; until the first hop is complete | 3.1 to 5.3; 4.5 to 7.9 s | |
| `soak` | Goodput over the calm twin's, with 18 arrivals and 18 departures among 24 workers | 0.86 | 0.8 |
| | Missing pairs, and in the calm twin | 0.3%; 0.3% | 5%; 1% |
| | Memory in minutes 5 to 10 and 25 to 30: worker; coordinator; referee | 41, 40; 34, 34; 69, 76 MiB | flat |
| | The same for an etcd member | **38, 47 MiB** | flat |
| | Disk, likewise: worker; coordinator, which holds the history | 1.0, 0.9; 6, 12.5 MiB | flat |

- **`stage_loss`** exceeds 1, so the calm run did not use all of that stage's capacity.
- **`epochs`.** In the worse calm run, start-up caused a quarter of the missing pairs, and one move of four replicas
  almost half. Its workers also waited 0.9 s a second for a core.
- **`soak`.** The swarm averaged 21 workers, or 87% of the twin's, so churn itself cost about 1%. Workers of both runs
  waited 0.8 s a second for a core. The growth of etcd and of the referee slowed, but had not ended; the log reaches the
  2,000 entries at which it is first compacted only after 22 minutes. The referee has since stopped keeping old path losses:
  in a 10-minute run of nine workers, it held 72.5 MiB at 200 s and 72.9 MiB at 550 s.

## The timeouts of 0.3.0

T is `heartbeat_timeout_s`: 4 s, and 15 s for `20b`. Workers send a heartbeat every T / 4, or more often where steps are short.

| Signal | Observer | After | Effect |
|---|---|---|---|
| An acknowledgement is overdue | The sender | 0.5 s + 2.5 x its usual delay | No new microbatch goes to that successor |
| A send times out | The sender | 3 s, or 5 x its usual delay | The microbatch goes to another successor |
| The connection closes | The supervisor | at once | The session ends; the worker is unwired and leaves the round |
| No heartbeat | The supervisor | T / 2 | The worker is unwired and joins no new round |
| No heartbeat | The supervisor | T | The session ends |
| No reply to a heartbeat | The worker | 0.625 T | It looks for its supervisor, and keeps training on its old wiring |
| It was suspended | The worker | T | It refuses queued microbatches and waits for new wiring |
| No announcement, and no stage status | Other coordinators | 0.625 T, at least 2.5 s | The first live one leads; the stages of the silent one move |
| Its stages have no member, although workers are online | The leader | 3 T, at least 30 s | They move, and it gets none for 10 minutes, doubling |
| It cannot read or archive the log | The coordinator | 6 s | It ends its sessions and stops announcing itself |
