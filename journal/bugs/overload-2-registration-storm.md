# Under overload, workers registered again and again

**Found by** an independent run of 1,008 workers on one machine.

**How it showed.** There were 13,500 to 18,900 registrations and 3 to 5 steps in 240 s, and 56 to 66% of the honest hops were unpaid.

**Cause.** Several timeouts took slowness for a failure, and each reaction added load.

| Timeout or queue | Before | Now |
|---|---|---|
| A heartbeat | It ended the session | It is repeated with twice the timeout, and the worker asks the other coordinators whether the stage has moved |
| A request to etcd, and a supervisor host's read of the log | The caller's own delay counted, so it dropped its stages | An iteration of the event loop counts for a limited time |
| A silent connection or member | Input that the observer had not read counted as silence | It counts as received, and is acknowledged |
| Input in one iteration | Each class of peers took four times the others' time, and iterations grew to seconds | At most 0.25 s in a turn of a class. Supervisors' ticks yield too |
| Hints of a new entry | Each started a read | They share one |
| Claims and leases | The reply was discarded after 5 s, or 2 s at the leader | They wait longer, and a replica with late claims refuses microbatches |
| A gradient | The hop was dropped although it was fresh | The timeout is extended while the successor holds it |

**Result.** One run each, on real processes and a shared machine.

| | Registrations | Stages that changed their supervisor | Steps | Unpaid hops |
|---|---|---|---|---|
| 192 workers on 6 cores for 150 s, before | 547 | 24 | 3 | 49% |
| The same, after | 199 | 0 | 6 | 30% |
| `scenarios/scale/overload_1000.toml`, after | 1,026 | 0 | 8 | 22% |

The later runs also have the replay of tiles and the new rules for screens. Over 95% of the hops in their stale updates depended on a node with a failed or unserved screen; see [K35](K35-false-alarms-in-first-steps.md). [K40](K40-overloaded-steps.md) has the length of the steps.

**Failed attempt.** With longer timeouts but no limit on open claims, the last stage's round messages queued behind its claims. With slowed coordinators, that saved 2 steps against 4 before.

**Cost.** A worker whose address changes silently registers after 5 s, when its connection is stale. A successor that falsely says that it holds a microbatch keeps the hop open until it is stale, or for four timeouts.

**Tests.** `tests/worker/test_slow_supervisor.py`, `tests/transport/test_input_backlog.py` and `test_slow_iterations_of_the_caller_do_not_count_toward_the_timeout`.
The changes to the supervisor host, the hints, the ticks and the leader's leases have no test of their own.
