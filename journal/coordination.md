# Coordination: fencing, soft supervisors and what travels with a microbatch

**Problem.** Five promises must hold through any crash, with coordinators that handle no message per hop. These choices
were made by arithmetic before the first run; the figures are calculated unless marked measured.

## Fencing

| Option | Verdict |
|---|---|
| etcd lease, and every write conditional on it | Needs a second mechanism for SQLite. A 3 s stall of etcd dropped a live holder in 20 of 20 trials (measured, [log.md](log.md)) |
| A term number in each entry, checked by readers | Stale entries enter the log, and every reader must agree to skip them |
| **Election is an entry; every append is a compare-and-swap on the next index** | Chosen |

An entry is built from the state at index n and can only become entry n. That one rule is the fence, the "no new flag"
condition and the parent-step condition at once. It also makes lost replies harmless: nobody retries a particular
append, because each proposal is derived again from the current state. A lease whose reply was lost is never issued
and comes back through the ordinary reissue rule.

The starting design aborted a commit on any new flag. Here the leader rechecks the records against the flags instead,
so only the stages that depend on the flagged node redo their round.

## Supervisors

One process for all stages would be the least code. At 4,000 workers it would take 4,000 heartbeats, about 3,000 signed
lodges and 1,500 signed claims a second, at about 0.2 ms each: more than one core of Python. So stages are spread over
the coordinators. Giving each supervisor its own fenced lease and durable plan was rejected: with the leader's recheck,
nothing that a supervisor holds needs to be durable. After a failover, workers lodge their unsaved headers again.

No message tells workers to cut. They close updates on a timer that is phased to end just before the cut, which saves
a round trip of the step's four and the wait for the slowest replica.

## Receipts

| Option | Bytes a message at 24 stages | Verdict |
|---|---|---|
| The whole signed chain | up to 47 x 290 = 13,600, or 28% of a `tiny` activation | Rejected |
| **The last receipt, which signs the path and the version** | 290 + 4 a stage | Chosen |

Omitting a node from the path, or relabelling a version, is still provable: the cheater's input receipt and output
receipt disagree, and both are in its hop record.

## Tokens in leases

The starting design had workers fetch shards. Sending tokens with the lease costs the lab 2 to 4 bytes a token: 0.1 MB/s
for the 20B run on CPUs. It removes shard caches from volunteers' disks, keeps batches shuffled over the whole corpus
(a worker would otherwise need a new shard for nearly every sequence), and makes a held-out probe identical to
training traffic up to the claim. Targets travel with the activation, at 0.5% of a `small` activation.

## Storage proofs

A nonce sent with the round's result would save a round trip, but a replica could then compute only the challenged
tile and copy the root. The challenge therefore follows the report. It goes to five hosts, not to all replicas: 4,000
proofs of 17 KB would be 68 MB a step for no added guarantee, since every replica stores the step anyway.

A candidate step is never held whole. Its root and proofs are computed tile by tile from the parent and the update,
and the commit applies the update in place. That costs the apply twice and saves 3.3 GB at 20B. Auditors reach earlier
steps by reverting updates, which is exact to rounding error and so well within the replay tolerance.

## Wrong guesses

- **The step interval as a multiple of the median round trip.** The first version used
  `(1.6 x round trip + save time) / K`. On a loaded machine it lost 10.7% of `(batch, stage)` pairs as stale (measured,
  peer scenario, 40 s), because a gradient's version also includes the age of its lease and of the slowest replica's
  weights, and because the tail matters, not the median. First-stage replicas now measure the thing itself: how long
  after a commit gradients of the previous step still arrive (98th percentile). The cut waits for that.
- **Pruning checkpoints by "roots that the log does not name".** A worker with a stale view would delete a step that is
  already committed. Files are grouped by snapshot step instead, and only older groups are deleted.
- **A learning-rate schedule in steps.** The interval adapts, so a 150 s run did not know its step count.
  `total_seconds` schedules by training time, and the local rate is declared in the signed weights manifest.
