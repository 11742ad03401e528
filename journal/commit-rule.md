# No save without the store, and referees as caches

## Problem

0.5.0 saved a step without the lab's copy whenever no referee was available. Freezing the referee and then wiping the workers ended a run for good.
Every use of the copy needed a fallback: a handover by the last holder, a vote on the weights root with a quorum of a quarter, a referee's root for
minorities only, stage ownership with two owners, repairs between referees, and a second copy of each piece of evidence.

## Decision

A step commits only if `can_commit` holds. Waiting is the only response to a fault of the lab, so all those fallbacks are deleted.

| Question | Options | Choice, and why |
|---|---|---|
| Who asks the referee? | The leader, after the stage is prepared (0.5.0); the supervisor, at the round's result | The supervisor. The download and the root then overlap with the proofs and the tile replays, and a stage already moves to a supervisor that reaches a referee |
| The route of the download | Direct; direct with the supervisor as a fallback; always the supervisor | Always the supervisor. Every replica has a session there, so one path serves every case, and a holder has no excuse. It relays 1.3 GB a step for `20b`, or 65 Mbps (projected) |
| The weights root | A vote; the referee's | The referee's. A proof is checked against its sender's own root, and counts once that equals the referee's, so the challenges do not wait for the referee |
| Snapshots | Before their commit; after it | After it. They are 80 GB for `20b`, or 11 minutes at 1 Gbps (projected). The next snapshot step waits for the previous snapshot, which bounds the updates that rebuild a step |
| Which referee has a stage? | Logged ownership; rendezvous hashing; a ring over the logged list | The ring. It is even, and it keeps consecutive stages together for the evaluation. The order only saves a load from the store |
| A standby for each stage | Two referees follow it; one | One. A takeover of `20b` reads 3.3 GB and up to 48 updates for each stage, so it delays one save by minutes (projected), but every other step costs half the work |
| A verdict before its flag | A file at its referee; an object in the store | The store. Any referee sends it, and a starting referee confirms no step before it has listed them |

## Measurements

The time for which a round waited only for the lab's copy (measured on a busy machine, with 2 stages of 4 replicas):

| Model | Rounds | That waited | Longest wait, s | Median round, s |
|---|---|---|---|---|
| `tiny`, three runs | 142 | 45 | 0.06 | 0.55 to 0.62 |
| `medium`, with wiped referees and workers, a flag and a failover | 36 | 2 | 0.15 | 6.5 |

Those runs of `tiny` saved 22, 25 and 24 steps in 30 s, alternating with 17, 18 and 20 for 0.5.0; goodput was within the noise. That includes this release's other changes.
A root of a `20b` stage takes 1.6 to 3.7 core-seconds, after 1 to 48 updates, and 1.2 more to verify its snapshot (measured on 100 of 960 tiles). No save at that size was measured.

A joiner of a `20b` stage with 7 other replicas, at 200 Mbps down (`benchmarks/join_download.py`; measured, one run each, on a busy machine):

| Sources | First hop, s |
|---|---|
| The replicas alone | 237 |
| With a referee at 1 Gbps, one request at a time | 174 |
| With four requests at a time | 126 |

The benchmark's replicas are idle for a part of each step. The earlier figure of 15 to 30 minutes is simulated for saturated uplinks, and was not repeated.

In partitions among workers, the longest gap between saves is now 13 to 24 s where only 3 of 23 replicas can train, against 77 s in 0.5.0, and 15 to 16 s where
one replica of each stage bridges the sides, against about 30 s (simulated, five seeds). The end of the vote and the lab as a source were not measured separately,
nor apart from this release's other changes.

## Wrong guesses

- Without a vote, a majority of the awaited replicas seemed enough to start the challenges. A stage with one full disk then proved two copies in every failed round,
  and a replica keeps each proven update, so its disk grew. Challenges also need three hosts.
- A file that a listing shows seemed durable. A majority store can list an object that only one machine has, so a release or a rollback first puts the file's first part again.
- A held check seemed to need the lab's copy of its steps. The subject pins them anyway, and supplies them. Evidence on such steps keeps its weights, since the store cannot rebuild them.

## The rules of 0.6.0

Once a round has its result, a referee downloads the update through the supervisor, puts it in the store and computes the weights root. The leader commits the step when
every stage has that root proven on three hosts, passed tiles and no flagged dependency. Otherwise saving waits, and `status` says for what. Snapshots follow their commit.

| Event | What happens |
|---|---|
| A worker's or a referee's file is damaged or deleted | Every read is checked against the log's hashes, and so are the latest step's files every 5 s. The node writes a new snapshot, or downloads the step |
| A stage has fewer than 32 working replicas, or no step is saved | A referee also serves its joiners, through the supervisor if they cannot dial it: to each at most 8 bytes a parameter in a snapshot interval |
| A referee convicts a node | It compares the evidence with the subject's commitments and the log's weights, and stores it. Any referee then sends the flag |
