# The checker and the simulator

Figures are from one shared AMD EPYC machine under load. Current results are in docs/reference/guarantees.md.

## What to simulate

The promises depend on rare interleavings: a commit whose reply is lost, a flag between preparation and commit, a frozen
leader that wakes. A real swarm needs tens of seconds for one such case.

| Option | Assessment |
|---|---|
| Drive the I/O-free state machines from a new simulated driver | The plan. Not built: it would repeat about 800 lines of services (locks, retries, catch-up, blob replication), and test the copy instead of them |
| Run the production `Coordinator` on a virtual-time event loop | Chosen. 0.15 to 0.2 s a seed |
| Also run production workers with tensors | Not built: they need torch and threads. `test_refused_work.py` takes 8 s for about eight steps |

Each simulated process is its own small event loop over one shared timer heap. Killing a process drops its callbacks,
freezing defers them, and each has its own clock origin. The cost is that `lab.py` patches names inside the coordinator's
modules, so a rename there breaks the simulation tests. Two of the bugs below involve the services or the worker's
dispatch rule, which the first option would have rewritten.

Choices that mattered:

- **Workers without filters.** Production workers discard stale, duplicate and flagged work early, which hides a broken
  admission. In 70% of seeds the model workers keep it all.
- **A lost message closes its connection.** Independent loss would report stalls that TCP cannot produce. Reordering and
  duplication are harsher than the transport, on purpose.
- **Faults wait for a phase.** A commit lasts milliseconds of each step, so faults at random times rarely meet one.
- **Bounded permanent losses.** At most two workers a stage and a minority of coordinators lose their copies. Otherwise
  a pause is correct, and progress could not be required.

Signatures were replaced by a keyed hash from the start, without measuring Ed25519 here. The remaining profile is flat:
no function has more than 8% of the time.

## Bugs found

Seeds refer to the code at the time; any change to the coordinator changes what a seed does.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 1, and a quarter of all seeds | Step 0 never came | The invite reached the log while the leader rechecked a rejected join. The reply had neither a certificate nor a rejection | The join is retried |
| 25, about 1 in 40 | An auditor was paid twice | A pass was saved before its update. After a reconnection the update was lodged, drawn and passed again | A saved pass closes every case of its update |
| 131, 1 in 400 | A stage with three hosts never saved again | A worker ignores a view that it handles before its welcome, and views were sent only on a change | A member that stays behind gets the view again |
| 480 workers, 5% cheaters | Step 1 came at 33 s | The leader deferred the fourth flag entry of a step by three intervals, while supervisors held their rounds for those verdicts | The gap between flag entries doubles from 1/16 interval: step 1 at about 13 s |

The last one needed scale: a small swarm rarely has four flags in one step. No run has violated promises 1, 2, 3 or 5.

Two failures were ours:

- Seed 42 reported two hosts, because a model worker was killed before it told the oracle its host.
- Seeds 543 and 6883, the only failures among the 10,000, reported overpayment. A node moved, and its open audit was passed both by a worker of the old stage and by the
  referee for the new one. The worker was paid once, but the checker expected pay only for the first pass on record. It
  now allows one paid pass an update, and `test_audit_paid_twice` still finds a second. Both seeds were repeated
  with that checker and pass; the other 9,998 passed the stricter rule.

## Scale

A first attempt with 4,000 workers and one-second hops saved no step in about 100 s of CPU: the round trip through 24
stages makes steps at least 30 s long, and the flag deferral added to that. The `scale` run uses short hops at low
utilization instead. It exercises the coordinators with that many sessions, and says nothing about goodput.

At the 20b run's timing, the first step with 4,000 workers cost 43 s of CPU, so a day would take about 100 minutes. A step
has about 23,000 tiles, each with a signed statement that lists up to 167 contributors. With 240 workers a step costs
under 4 s, so the day ran at that size.

We first reported each coordinator's CPU share from wall time in its callbacks. On a shared core it was twice the truth,
and it omits TLS and signatures anyway, so it was removed.

## The checker

- **It keeps the whole history.** The coordinator tracks only open leases. The checker has a stage mask for every batch,
  so a mistake in closing leases cannot hide a repeat.
- **Versions come from other nodes' events.** A header's version and dependencies are claims. The checker takes the
  weights step that each node recorded for its own pass, and uses a claimed path only to choose among attempts.
- **The ledger is checked by invariants, not recomputed.** A second implementation of the release rule would copy the
  first. Each exported row is subtracted from a count and a checksum of its saved update, and its state must be justified.
- **It never uses `Checkpoints.restore`,** which deletes a corrupt file that it reads.
- **Known gap.** If one node computed a batch twice under one lease, its events do not say which result an update holds,
  and the more favourable one counts.
