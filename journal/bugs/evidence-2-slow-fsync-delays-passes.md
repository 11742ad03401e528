# A slow disk delays every pass (an accepted cost)

**Found by** an independent test of the fix for [K11](K11-feigned-crash.md), which causes it.

**How it showed.** A `tiny` swarm made 3,489 and 4,388 hops in 40 s. With 20 ms added to each fsync it made 1,727, and with 100 ms 862 and 712. Before that fix, 100 ms left 3,750 and 5,008.

**Cause.** By reading, `sync_pass` blocks the compute thread once for each pass.

**Fix.** None. A pass must be on disk before its receipt is sent. Syncing several passes at once on another thread would keep that rule, and was not tried.

**Cost.** As above. Larger models, whose passes take longer, were not measured.

**Test.** None, since no promise states a rate.
