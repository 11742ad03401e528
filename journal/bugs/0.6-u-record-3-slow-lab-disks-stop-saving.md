# Several coordinators with very slow disks save no step (u-record-3, open)

**Found by** an independent check of clients' records under faults.

**How it showed.** Each fsync of three coordinators was delayed, in a run with steps of 2 s and the store in directories (measured on real processes):

| Delay | 0.2 s | 1 s | 2 s |
|---|---|---|---|
| A step | 5 to 12 s | 32 to 41 s | None in 130 s, in each of two runs |

Nothing was lost, and saving resumed 13 s after the delay ended.

**Cause.** An append needs about four fsyncs in a row. A write to a peer's store times out after 5 s, and after `LAB_TIMEOUT_S` (6 s) without the end of the log, a coordinator ends its sessions and discards its prepared rounds.
That is right for one slow coordinator, but here all do so and none can take over. No run key changes either timeout. A lone coordinator keeps its roles, and saves slowly (simulated).

**Attempt.** With `LogWatch` disabled, the simulated run still saved nothing. The timed-out writes also reach the coordinator as a lost majority of the store, which it cannot tell from a partition.
A fix needs replies that distinguish a slow peer from an absent one, or timeouts that follow the measured duration of an append. Both change how a minority gives way, and were not tried.

**Test.** The expected failure in `tests/known_bugs/test_slow_lab_disks.py`. It passes with one coordinator, or with half of the delay.
