# The ordered log: fencing, liveness and etcd's limits

Steps, flags and leadership are entries of one log, so `append` is the only fence against a deposed leader, and
`announce` decides how soon a successor starts. Figures are measured unless labelled otherwise: etcd 3.4.23, three
members on loopback, everything on two cores of a shared AMD EPYC virtual machine, with `benchmarks/log_backends.py`.

## What etcd documents, and what follows

| Source | Fact | Consequence |
|---|---|---|
| KV API guarantees | After a timeout the outcome is unknown; an election may abort a request without a reply | Every transaction is idempotent; the client never relies on an error reply |
| System limits | 1.5 MiB a request and 2 GiB of storage by default | Entries are at most 1 MiB, on both backends |
| Maintenance | History is kept until it is compacted; beyond the quota, writes stop cluster-wide | The client compacts history itself |
| Runtime reconfiguration | Membership changes need a majority and go one at a time | A wiped member is removed, added as a learner and promoted; without a quorum it stays down |
| etcd issues 9395, 12528, 15247 | An election renews every lease; a stalled former leader may revoke live leases | No leases |

Watches are not used. A linearizable read at the end of the log costs 5 ms and cannot go silently stale.

## The compare-and-swap

The obvious transaction, "put `entries/N` if it does not exist", was rejected before it was written: it accepts gaps,
and it accepts a frozen leader's write at an index that was compacted meanwhile. Instead each append also writes the
key `end`, and compares that key's version (etcd's count of writes to it, 0 when absent) with the index. The failure
branch reads the entry, so a repeat after a lost reply still returns True. SQLite does the same with one counter row.

Callers must know two things. Identical bytes from two writers both succeed, so a leadership entry names its writer.
An append whose outcome was unknown can land at any later time, until its index is taken.

## Liveness

Three detectors ran side by side in the same coordinator processes, all with a 2 s timeout and a call every 0.4 s:

- **Lease:** one key for each coordinator, attached to an etcd lease.
- **Elapsed time:** each heartbeat rewrites a key; an observer drops a key whose revision is 2 s old on its own clock.
- **Available time (chosen):** the same, but time counts only between two consecutive successful heartbeats of the
  observer in one Raft term, and at most 0.5 s for each interval.

The table gives seconds from the fault until both survivors have dropped the coordinator: median (range) of 5 trials.
The fault hits a coordinator and its member together. "Loaded" adds 24 busy loops on the two cores, and for part of
the time the test suite. The two timer settings ran concurrently. Pre-vote is on in both.

| Fault | Heartbeat / election timer | Available time | Elapsed time | Lease |
|---|---|---|---|---|
| Kill etcd's leader | **50 / 500 ms** | **2.72** (2.69-3.01) | 2.67 (1.92-2.91) | 3.61 (3.45-3.80) |
| | 100 / 1000 ms | 3.73 (3.70-4.76) | 3.45 (2.10-3.86) | 5.06 (4.81-5.75) |
| Freeze etcd's leader | **50 / 500 ms** | **2.71** (2.65-2.92) | 2.65 (1.99-2.67) | 3.51 (3.38-3.61) |
| | 100 / 1000 ms | 3.47 (3.12-3.72) | 3.45 (1.92-3.59) | 4.63 (4.43-4.82) |
| Kill a follower | **50 / 500 ms** | **2.05** (1.91-2.20) | 2.05 (1.91-2.20) | 2.19 (2.19-2.61) |
| | 100 / 1000 ms | 2.05 (1.91-2.46) | 2.05 (1.91-2.46) | 2.20 (1.91-2.46) |
| Kill the leader, loaded | **50 / 500 ms** | **3.21** (3.11-4.09) | 3.00 (2.05-3.39) | 4.04 (3.89-4.32) |
| | 100 / 1000 ms | 3.83 (3.69-4.12) | 2.32 (1.93-3.83) | 4.97 (4.82-5.34) |
| Freeze the leader, loaded | **50 / 500 ms** | **3.04** (2.90-3.27) | 3.03 (2.15-3.26) | 3.67 (3.40-4.16) |
| | 100 / 1000 ms | 3.65 (3.59-3.91) | 3.67 (3.60-3.80) | 4.89 (4.76-5.11) |
| Kill a follower, loaded | **50 / 500 ms** | **2.23** (2.05-2.34) | 2.19 (2.05-2.48) | 2.63 (2.16-2.85) |
| | 100 / 1000 ms | 2.21 (2.06-2.52) | 2.23 (2.06-2.52) | 2.71 (2.06-2.85) |

| Trials that dropped a live coordinator | Available time | Elapsed time | Lease |
|---|---|---|---|
| The faults above | 0 of 60 | 1 of 60 | 0 of 60 |
| All of etcd frozen for 3 s, coordinators healthy | 0 of 20 | 11 of 20 | 20 of 20 |

Leases are the slowest, and a stall of etcd expires them all. Elapsed time is usually no faster than available time,
and after an outage the first observer to return drops the others. Available time has two costs: a new client reports
long-dead coordinators as live for its first 2 s, and it drops nobody while its own heartbeats keep failing.

The shorter timers save 0.6 to 1.0 s when etcd's leader fails, so the testbed uses them. They were measured only
without link delay. Coordinators in different regions should keep etcd's defaults and expect 3.5 to 4.8 s.

## Timeouts and hedging

A proposal forwarded to a dead leader gets no reply for 7 s, and a frozen member accepts connections. Cancelling after
a short timeout would handle both, but never completes on a machine where every request is slower than that. So the
client hedges: after each fifth of the timeout it sends a copy to the next endpoint, leaves earlier copies open and
takes the first reply. Cancel-and-retry was not measured.

**What failed:** the first version had one 2.5 s timeout, and guessed the size of a read page from the previous page.
With 24 busy loops, the test that writes and reads six 1 MiB entries took 62 s: a large request outlasted the hedge
interval, and its copies competed for the CPU. Now each append also stores the entry's length, a read fetches the
lengths and then pages of at most 1 MiB, and timeouts grow by 15 s for each MiB. The same test takes 14 s under the same
load. Reading 256 small entries fell from 47 to 25 ms (2 requests instead of 9); reading one new entry costs one more request.

| `latency`, p50 / p99 in ms, one run | SQLite | etcd, through a follower and the partition proxy |
|---|---|---|
| Append 1 KiB | 1.5 / 5.3 | 6.7 / 12.9 |
| Append 1 MiB | 11 / 27 | 110 / 128 |
| Read at the end | 0.16 / 1.0 | 4.6 / 9.3 |
| Read 256 entries of 1 KiB | 0.73 / 1.6 | 25 / 33 |
| Announce | 0.17 / 0.49 | 5.0 / 10.5 |

A run that shared its cores with the `history` benchmark had etcd medians up to 1.9 times as high.

## Quota

| `history`: database size after | 12,000 heartbeats | 24,000 | 36,000 | 48,000 |
|---|---|---|---|---|
| No history compaction (etcd's default) | 1,000 KiB | 1,960 | 2,928 | 3,896 |
| Client keeps 1,000 to 2,000 revisions | 208 KiB | 216 | 216 | 216 |

At 82 bytes each, heartbeats alone would fill 2 GiB in 40 days with three coordinators and 24 days with five
(projected). `announce` therefore compacts history in the background, which also frees the entries that `compact`
deleted. Relying on `--auto-compaction-retention` would turn a forgotten flag into an outage weeks later. Freed pages
are reused, so defragmentation is not needed. One test writes 16 MiB through an 8 MiB quota; with history compaction
disabled it fails with "database space exceeded". History compaction is cluster-wide, so the cluster should be dedicated.

## Partitions and process lifetime in the testbed

Each member advertises a proxy as its peer address. All connections come from loopback, so the proxy identifies the
dialer by the `X-PeerURLs` header of Raft requests. It blocks bytes by direction, not connections by dialer, because
etcd streams Raft messages in HTTP responses: A's messages to B travel on a connection that B dialed.

Members join the proxy's process group, and the proxy kills that group when its stdin closes. `PR_SET_PDEATHSIG` was
rejected: it fires when the spawning thread exits, and launchers restart members from worker threads.

## Not tested

etcd 3.5 and later, real link delay, a power cut that drops etcd's unsynced writes, and a real ENOSPC. The full-disk
tests use `RLIMIT_FSIZE`, which makes the same system calls fail with another error number.
