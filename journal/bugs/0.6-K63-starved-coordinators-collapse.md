# Starved coordinators collapsed when 5,000 workers connected (K63, partly fixed)

**Found by** [the benchmark of returning workers](../lab-cost.md#workers-that-return-at-once).

**How it showed.** With 0.08 cores for each coordinator, admissions almost stopped after a minute, and workers lost the sessions that they had.

**Cause.** Each class of peers had up to 0.25 s of input in an iteration of the event loop, and a read of the log takes ten iterations. With backlogs of handshakes and of requests, a read exceeded `LAB_TIMEOUT_S`.
The coordinators and all supervisor hosts then ended their sessions, and those workers dialled again.

**Fix.** Handshakes and the portal have at most 0.06 s. The table is of a first fix, which gave every class that bound and [starved a busy supervisor](0.6-v-blame-4-short-iterations-end-sessions.md).

Each cell is one run of `python -m benchmarks.lab_cost.returns --host-count 6 --starve N` on four cores of a shared machine: the workers that had been admitted after 150 s.

| | 0.08 cores | 0.05 cores |
|---|---|---|
| Before | 2,860 | |
| At most two open registrations for each worker | 3,069 | |
| **0.06 s** | All, in 79 s | 4,259 |
| Both | All, in 78 s | 3,790 |

A repetition with the fix admitted all in 74 s. With 24 supervisor hosts it took 55 s, where an earlier run had admitted 210 in 150 s.

**Failed attempt.** The limit on registrations makes the expected failure pass, but gained nothing. It would also delay a failover with two frozen coordinators by 5 s, so it was not kept.

**Cost.** A process whose own work takes long iterations completes fewer handshakes in each.

**Test.** `test_backlog_of_handshakes_leaves_the_time_for_a_read_of_the_log` in `tests/transport/test_input_backlog.py`.

**What remains.** At 0.05 cores, processes still stop serving at times, and backlogs of workers and of the lab together can still delay a read beyond its timeout. Each waiting worker still dials every coordinator, which `tests/known_bugs/test_registration_overload.py` shows.

`test_backlog_of_handshakes...` does not show the fix: without it, an independent review measured 4 s against the test's limit of 6. The evidence is the runs above.
