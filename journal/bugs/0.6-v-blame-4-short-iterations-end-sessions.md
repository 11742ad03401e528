# With short iterations, an overloaded supervisor ended honest sessions (v-blame-4)

**Found by** an independent review of [the fix for starved coordinators](0.6-K63-starved-coordinators-collapse.md), on real processes.

**How it showed.** One coordinator supervised 64 emulated workers, which needs 0.15 cores, and shared its core with busy loops for 52 s. Each figure is one run on a shared machine: the sessions that ended as silent, and in parentheses the penalties. All workers were honest.

| Input in an iteration | 0.065 cores | 0.047 cores | 0.035 cores |
|---|---|---|---|
| 0.25 s for every class | 0 (0), 0 (0) | 0 (0), 0 (2) | 0 (0), 0 (0) |
| 0.06 s for every class | 0 (2), 0 (3) | 7 (3), 5 (2) | 6 (0), for any reason |
| **0.06 s for handshakes only** | | 0 (0), 0 (1) | |

**Cause** (from the code). A supervisor extends its sessions when the time between two ticks exceeds `STALL_THRESHOLD_S`. A backlog of workers' input causes that with 0.25 s in an iteration, but not with 0.06 s, although heartbeats wait as long.

**Fix.** Workers and the lab have 0.25 s again. Handshakes and the portal keep 0.06 s.

**Cost.** K63 keeps only a part of its fix. At 0.08 cores, two runs admitted all 5,000 workers in 81 and 89 s, and a third had not finished after 150 s. With 0.25 s for every class, a run admitted nobody for 60 s.
The test of the first fix is an expected failure again.

**Test.** `test_backlog_of_workers_counts_as_a_stall_of_their_supervisor`.

**What remains.** The supervisor infers a backlog from late ticks. Counting workers with unread input as heard would allow the shorter bound; that was not tried.
