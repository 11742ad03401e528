# Timeouts: one definition for each purpose

**Problem.** The reference listed 34 timeouts, and nobody could tell which of them an operator must know. Outside the testbed, the source had 263 durations that are literal numbers (0.5.0: 235), counted by a search for constants whose names end in `_S`.
Many were copies: nine modules chose 3 or 5 s for one small request, and three chose 6 s for a silent log or store. Two lifetimes relied on a resend interval that another module defined.

| Option | Result |
|---|---|
| Derive every duration from `heartbeat_timeout_s` | Rejected by reading. Commands, relays and a worker before its first session do not know the run's settings. And `20b` raises that key for its long rounds, which says nothing about a small request |
| One retry delay for all loops, which use 0.1 to 0.5 s | Not tried. The shortest is on the path of a save, and the longest bounds what 10,000 workers send during an outage, so one value costs one of the two |
| **Share the durations that have the same purpose** | Seven definitions in `runtime/timeouts.py`. 246 literal durations remain |

Three values changed: two probes for a running lab wait 5 s instead of 3, and a worker's request without a session waits 10 s instead of 8. The change gains no speed.

**The goal is met only in part.** The reference has 15 rows, and twelve of them derive from the heartbeat timeout, the step interval or the round trip. But most of the remaining constants are still local polls, retry delays and lifetimes.

## The full list when the reference was cut

T is the run key `heartbeat_timeout_s`, which is 4 s, or 15 s for `20b`. An interval is the current time between two steps. Every timeout
is measured on its observer's monotonic clock, and a wrong one costs time but breaks no [promise](../docs/reference/guarantees.md).

### Workers

Workers send a heartbeat to their supervisor every T / 4, or more often where steps are short.

| Condition | Observer | After | Effect |
|---|---|---|---|
| A worker's connection closes | Its supervisor | At once | Its session ends, so it is unwired and leaves the round |
| A worker sends no heartbeat | Its supervisor | T / 2, and T | It is unwired and joins no new round, and then its session ends. The time for which its messages wait at the supervisor does not count |
| A heartbeat gets no reply | The worker | 5/8 T, doubling | It sends another, and asks the other coordinators whether the stage has moved. The session continues |
| The supervisor's connection acknowledges nothing | The worker | 5 s | It registers again, and keeps training meanwhile |
| A claim or a request for leases gets no reply | The worker | 60 s, or a change of the supervisor | The hop is dropped, or the request repeated. While its open claims times their latency exceed 4 s, it refuses microbatches |
| A gradient does not return | Each replica on its path | 3 round trips and 2 s, at least `max_staleness` intervals | The hop is dropped. While it is fresh and the successor still holds it, the timeout is extended up to three times |
| The worker was suspended | The worker | T | It refuses queued microbatches, and waits for new wiring |
| The worker has no session | The worker | Every 4 to 60 s | It checks whether the lab was restored from a backup |
| An auditor gives no verdict | The supervisor | 3 intervals, at least 15 s, and more for a large stage; for a screen, 2 intervals and 4.5 s | A referee gets the check. While evidence is arriving or the auditor is computing, the timeout is extended up to three times |
| A worker does not serve the referee, or is absent | The supervisor | The same, without waits for the referee | Its check is held, and it gets no work. The referee retries at intervals that double up to 64 s, and at once when it reconnects |

### The lab

Every 0.4 s, each coordinator writes a heartbeat to SQLite or etcd, and each coordinator and supervisor host announces itself directly to all the others.
S is 5/8 T, and at least 2.5 s. Silence counts only while the observer itself reaches the log.

| Condition | Observer | After | Effect |
|---|---|---|---|
| The leader is silent | The other coordinators | S | The first live coordinator leads |
| A supervising process is silent | The leader | S | Its stages move |
| One supervising process does not hear another, or the leader | The leader | 2 S | Stages move to processes that all hear each other |
| A supervisor reaches no referee, but another process does | The leader | About 14 s | The stage moves to a process that reaches one |
| The leader has direct links to no majority of the coordinators | The leader | S to 2 S | It hands over to the next live coordinator |
| Workers cannot reach their supervisor | The leader | T of repeated redirects | The stage moves if it has fewer than three hosts, or if a fifth of its workers are affected and nothing was saved for 3 intervals. That process is avoided for 10 minutes, doubling |
| A process does not reach the end of the log | That process | 6 s, not counting the delays of its own event loop | It stops announcing itself, and ends its sessions: S later if entries still arrive |
| A machine of the store, or the bucket, does not answer | A coordinator | 5 s and 1 s for each 32 KiB, or 30 s | The request is repeated; `status` reports it after 6 s |
| A page of the log does not arrive | Its reader | 3 s, and 1 s for each 16 KiB of a page above 32 KiB | It asks again |
| A referee does not answer, or cannot follow the log | Supervisors and other referees | 4 s, or 8 s | The others take over its tasks |
| A referee does not store a step | The supervisor | Each interval, at least 2 s | One more referee is asked. Saving waits without a limit |
| A partition among workers | Supervisors | 3 intervals without work in every stage, and T + 1 s for a link survey | The replicas outside [one side](../docs/design/faults.md#partitions) are isolated |
| A stage prepares no work after a failed round | The leader | 8 intervals, and then as in the next row | One replica of another stage moves there |
| A stage has fewer than three ready hosts, or no working replica | The leader | 2 intervals, at least 10 s, doubling until a step is saved | Replicas of other stages move there |
| A process returns after a failure | The leader | 30 s | It gets stages back one at a time, each just after a save |
| The last step of `admin finish` cannot be saved | The leader | 5 intervals, at least 20 s | Training ends without it |
| A command gets no answer | The command | 3 s, and 60 s | It is resent to the next coordinator, and finally fails |

### Alerts

| Condition | After |
|---|---|
| No step is saved | 3 intervals, at least 15 s. It is 8 times that during a rollback, and for 3 steps after the start, a rollback or new pass settings |
| The coordinator has not read the log | 4 s |
| A stage has sent no status, so the dashboard is "not live" | T, at least 4 s |
| The read of the log for a status has not ended, so the dashboard is "not live" | 3 s |
| An etcd member does not answer, or fails repeatedly | 6 s of silence, or errors in 3 polls |
| A coordinator cannot be reached | 3 polls, which take 6 to 12 s |
| A referee does not answer | 10 s, or 30 s before its first answer |
