# A slow disk or bucket stopped training (t-record-3)

**Found by** an independent check of clients' records under faults.

**How it showed.** Once an append took 2 s, no step was saved, and the log filled with leases that no worker got.

**Cause.** The first stage's supervisor dropped a lease after 2 s and asked for another, while the leader completed each abandoned append, so the queue grew without bound.

**Fix.** One request stays open until it is answered, its connection closes or the leader changes, for at most 120 s.

**Cost.** None for a healthy leader.

**Test.** `tests/coordinator/test_slow_leases.py`.

**Remains.** A slow leader keeps its role, and commands still give a coordinator 3 s to catch up with the log.
