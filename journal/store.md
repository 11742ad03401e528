# The store

## Problem

In 0.5.0, five kinds of directory held a copy of the log, and repaired or cross-checked each other. Stage records went to a majority of the
archives before their entry, entries only to etcd and then to whoever followed, and weights to one or two referees. A restore had to guess which copy was true.
The goal was one place that has everything that anyone was told of, with no further service by default.

## Options

### Who replicates

| Option | Why not |
|---|---|
| Require an S3 service | `make demo` and a pilot would need SeaweedFS. It also took 20 s after each start to accept concurrent puts (measured) |
| Put objects in etcd | Terabytes |
| **A majority of directories, or a bucket** | Chosen. Keys are immutable, so overlapping quorums suffice |

The first version let each referee write to the majority itself. A referee that reaches only one coordinator of a connected majority could then
save nothing, against the partition promise. Now everything but a coordinator uses a gateway in any coordinator. The referee uploads once instead of three times, and
only coordinators have S3 credentials. The cost is that the gateway's coordinator forwards those bytes. A slow large request is hedged only if a small probe also fails;
hedging by time alone would multiply the traffic of a link that is merely full.

### Files and their index

| Option | Why not |
|---|---|
| Only files | A listing or a comparison of two nodes reads whole directories |
| Only SQLite | One corrupt page endangers many objects, and a single coordinator has no second copy |
| **Files, and a SQLite index that can be rebuilt from them** | Chosen. A put costs three syncs: file, directory, index |

The index is an append-only table of changes. A peer keeps a cursor into it, so a start reads only what changed. Each row has a random tag: an old image
reuses sequence numbers but never the tags, so a peer's cursor exposes it. A key's version is odd while it is present and even after a deletion, so that a
lagging node cannot bring it back, and a later put works as it does in S3.

Wrong guesses:

- Listings first returned deleted keys too, and the client merged the versions. Retention deletes about 10 million keys in a `20b` run (projected), and lists them at every release. Now nodes list
  present keys, and the client asks only for those on which they differ: 0.227 s became 0.002 s over 20,000 deleted keys (measured).
- A refill first committed each object to the index. One commit for each page took it from 46 to 14 s for 5,400 objects, 537 MB and 20,000 deletions (measured, once each, on a loaded machine).
- Unsynced index commits during a refill would be faster still, but a peer's cursor could then point at a row that a power cut removes, and an intact disk would count as old.

### When a restarted node votes

Requiring every peer after each start would be safe against any old image. But with one machine lost, the restart of another would stop the lab for good.
So a node needs all peers only if its disk is empty or a peer's cursor exposes it. One case remains, and the seeded search found it in 1 of 160 runs with
dense faults (simulated): C is down, A and B store an entry, A returns with an earlier image, and B is down. A and C cannot tell this from a power cut at the time of the image.
An archive or etcd that has the entry then makes the coordinator wait for B. The first version exited there, although B's return heals it.

### Fencing

| Option | Why not |
|---|---|
| Create-if-absent on the next index | A majority of directories cannot offer it without consensus: two writers can each win one node. SeaweedFS 4.18 did honour `If-None-Match` (1 winner of 20, measured), and Amazon documents it, but other services vary |
| **A marker that each side writes before it reads the other's** | Chosen. It needs only consistent listings, and costs one listing for each entry |

An entry's key has its index, generation, parent and chained digest, so two contents never share a key. The reader takes the highest generation, and among
equals the one that has a successor. A restore stores the entry that it adopts again under its own generation; otherwise an interrupted earlier restore could outrank it.
A single coordinator on a bucket has a private SQLite log, so a running copy of its directory is ordered by nothing. It therefore also lists its index after the put.

Every follower first stored each entry again before applying it. SeaweedFS delays two concurrent puts of one key by about 1 s (measured), so followers now
wait 0.2 s for the writer's word, and store the entry only without it. SeaweedFS also lists the keys under `a/` before `a-b`, and omits those under an offset that names a directory,
so the client shortens the offset and filters.

### One coordinator

Its store shares its disk, so an old image is consistent in itself. The plan was to drop both the wait for a referee and the workers' receipts. Steps would still be safe, because a commit needs a referee
and three workers, and they show what they know. But an invite or an admission could be acknowledged on the image before the referee's first poll. So the wait stays for this one configuration, as a condition of `append`
that the referee's ordinary poll satisfies. The issue of a key is exempt, or a lost referee could never be replaced. Receipts stay too, since they are the only witness if every disk of the lab is old.

### A silent coordinator

`CoordinatorClient` remembered a coordinator for each message type, and waited 3 s for a silent one. Each coordinator now has its own retry loop, which starts after 0.25 s or the previous one's failure.
Sorting by the log's leader would have needed the state in every caller, and would still wait during an election.

## Figures

Measured with `benchmarks/store.py --object-count 1000000`: three nodes and the client in one process, on three cores and one disk of a machine with a load average of 100 to 160. Two runs.

| Operation | Result |
|---|---|
| One put of 500 bytes, median | 3.8 and 4.4 ms |
| Puts of 500 bytes, 16 at a time | 410 and 253 a second |
| Puts of 8 MiB; gets | 49 and 66 MB/s; 194 and 179 MB/s. A `20b` run needs about 7 MB/s for its updates (projected) |
| A listing over a million deleted keys | 2 and 5 ms |
| A restart, until the node votes | 0.2 s |
| The refill of 5,400 objects and a million deletions | 267 s, and 130 s once a deletion without a file touches only the index |
| The index of a million deleted keys | 414 MB |

Terabytes and a million live files were not measured.

`scenarios/faults/store.toml` on three cores (measured, once; a step takes 1.7 s): the longest gap between saves was 5.6 s when one directory was erased, 1.9 s with one slow or full, 11.9 and 12.3 s around
10 s without a majority, 3.0 s when the leader lost its disk, and 8.3 s when all workers and the referee lost theirs.

With the leader frozen for good and one cheater, 3 stages of 5 replicas on three cores, three runs each in turn (measured; the later figures include this release's other changes):

| | 0.5.0 | Now |
|---|---|---|
| Second step after the failover, s | 3.4, 3.3, 3.4 | 1.4, 1.3, 1.6 |
| From the first forgery to the flag, s | 10.8, 8.0, 9.7 | 3.3, 2.2, 2.8 |


## The rules of 0.6.0

### Directories

By default, each coordinator has a copy in `store/objects`, and an object is durable once a majority has synced it. Each one also copies its peers' changes,
deletions included, and rereads 16 MiB a second to repair damage. Its index keeps 0.4 kB for each deleted key, a projected 7 GB by the end of a `20b` run.

| A coordinator starts with | It counts towards a majority after it has caught up with |
|---|---|
| Its current disk | Enough peers for a majority |
| An empty disk, or a lost index | Both peers, or three of four |
| An old image | The same, once a peer has seen a change that the image lacks |

A store with one copy repairs only log entries and stage records, from the archive. The alert `store` reports other damage.
An old image passes for current if every machine that saw its later changes is down. That is a second fault, and the checks below then stop the lab.

### The log's copy

SQLite or etcd orders an entry, the store gets it, and only then does anyone apply it. A follower stores an entry whose writer has crashed.
Every SQLite file is a cache: one that is lost, old or corrupt is rebuilt from the objects at the next start. An empty etcd cluster also continues from the store.

A restore writes a marker with a higher **generation**, and then reads the log's end. A lab stores an entry, and then checks for a higher marker
before it acknowledges. So either the restore has the entry, or nobody was told of it. A fenced coordinator only serves its store.

A disk cannot show that it is an old image. So referees and supervisor hosts show their position in each read of the log, and workers show
the receipt of their latest step. A coordinator whose log lacks one exits. A single coordinator without a bucket appends nothing until a referee has done so since its start.
