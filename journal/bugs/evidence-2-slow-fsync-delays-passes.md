# A slow disk delayed every pass

**Found by** an independent test of the fix for [K11](K11-feigned-crash.md), which caused it.

**How it showed.** A `tiny` swarm made 3,489 and 4,388 hops in 40 s. With 20 ms added to each fsync it made 1,727, and with 100 ms 862 and 712. Before that fix, 100 ms left 3,750 and 5,008.

**Cause.** `sync_pass` blocked the compute thread once for each pass.

**Fix.** Up to 32 other threads sync the passes concurrently. A hop waits for its own sync before it sends its output, and the window includes that wait.
On real processes, 100 ms now left 7,753 hops, against 7,920 without the delay and 882 before the fix (one run each, on three cores).

**Cost.** Each sync still lengthens the round trip. Long passes sync one at a time, so that their files share the local weights. The injected delays overlap; a disk that cannot group concurrent fsyncs gains less, and was not measured.

**Test.** `test_passes_continue_during_a_sync_and_no_output_leaves_before_it_ends` in `tests/testbed/test_pass_evidence_cases.py`.
