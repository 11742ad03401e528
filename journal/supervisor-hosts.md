# Supervisors outside the coordinators

**Problem.** A coordinator is one Python thread, and a run has at most five, because each has an etcd member. At 4,000
workers they peaked at 0.99 cores ([scale.md](scale.md)). Figures are measured unless labelled otherwise.

## Options

| Option | Verdict |
|---|---|
| More coordinators | Every one is a voter, and a step's records must reach a majority of them |
| Threads | The work is Python: decoding, signatures and tables |
| `swarmpipe coordinator` starts a child for each core | Each child needs a port that volunteers reach. A lab whose firewall follows the guide would upgrade into a stalled run, and tests would bind guessed ports |
| Children behind the coordinator's port, with descriptor passing | No new port, but the parent must learn the target before TLS, and it helps only within one machine |
| Hosts that read etcd themselves | They would need etcd's client certificates and its port, and SQLite labs could have none |
| **Hosts that the operator adds, which follow the coordinators** | Chosen. A small lab changes nothing, and a host needs no CA key |

A supervisor already held only soft state, and the leader rechecks every record. So a host needs no new rule for the
promises: it runs the same `SupervisorService` on its own `RunState`. Its certificate has the role `coordinator`, so workers
and referees needed no change beyond finding its address in `RolesAssigned`. Its first read is linearizable, because a node that
returns with an old disk must catch up before it answers.

**What it costs.** Each host archives the whole log and applies every stage's records, so that cost is not divided.
A new host on an old run first replays the log, like a replaced coordinator.

## Liveness

A host announces itself to every coordinator, so a new leader already knows the live ones. Silence is counted in the
observer's own successful polls of etcd, for the reason in [log.md](log.md#liveness).

A host behind a closed port announces itself and never gets a worker. The first rule for that moved any stage whose roster stayed
empty. With two such hosts it would alternate between them, and in a run whose workers are all offline it would append entries
forever. The rule now counts time only while another stage has members or the leader is redirecting workers.

## What the profiles showed

`py-spy` on the supervisor of 417 replicas, and on one with six stages of 42, while all keys were new and most updates were audited.
The changes went in together, so the table gives each one's share of the samples, or its arithmetic.

| Cost | Growth | Share | Change |
|---|---|---|---|
| Choosing an auditor scanned the stage whenever eight samples were all busy | Replicas squared | 11% | Any eligible sample is accepted |
| Each report recomputed the exclusions from all open tasks | Replicas squared | 8% | A routine pass does not |
| Each retention message scanned all unsaved results | Replicas squared | 1.5% | An index by node |
| All open tasks were read 50 times a second | Linear | 28% | Once in a millisecond for each member |
| Each `AuditsRecorded` indexed every node that had changed since the last step | Stages times workers, in every process | 8% at 1,000 workers | Only the nodes of that entry |
| A departure was sent to every replica of the round | Replicas squared in a partition: 33,000 messages a stage | | Batches |
| A heartbeat every second | Linear | | A quarter of its timeout where steps are long: 3.75 times fewer for `20b` |

**Still quadratic.** Every aggregator's plan lists each contributor's updates and every replica's address. With `20b`, all
replicas aggregate: about 90 KB for each of 417, or 0.9 GB a step for the lab, against 0.14 GB at 167 (calculated). A digest for
each contributor would halve that. Only a list that replicas pass to each other would remove it.

## What the rehearsals found

| Symptom | Cause | Change |
|---|---|---|
| One stage cut 23 s before the others | A restarted process had not seen the commit, and took its cutoff as due | It derives the cutoff from the latest entry |
| A step after a leader's crash took 46 s instead of 23 | The new leader knew no commit times, and waited for a whole round trip | Every coordinator keeps them |
| A step took 63 s after a partition healed | A stage moved at its cutoff to the coordinator that had just returned | Stages move after a commit, and only after 30 s without a change |
| With 417 first-stage replicas, training stopped after the first microbatches | The first report had nothing in flight, so the window began at 1 for the whole swarm, and an unused window does not grow | It begins at one for each replica or more |
| Rounds of 417 replicas and 7 tiles timed out repeatedly | The timeout assumed that every replica aggregates an equal share | It counts an aggregator's peers and bytes |
| Refilling a third of 417 replicas needed three drains | A plan had at most 64 moves | 2% of the swarm |
