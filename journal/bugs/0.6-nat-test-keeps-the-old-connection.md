# A connection survived the emulated change of a public address

**Found by** a run of the whole suite in a fresh clone.

**How it showed.** `test_contact_stays_valid_after_the_public_address_changes` failed once: a call succeeded after the change, and its connection still had the old address.

**Cause.** `Topology.change_address` only removed the address from the router. The kernel deletes the masquerade entries of a removed address asynchronously, and a router forwards packets that match an entry whether or not it owns their address. This cause is inferred: the failed run left no packet trace.

**Failed attempts.** 560 repetitions did not fail, 400 of them with 20 processes on 4 cores. An entry made by `snat`, which the kernel does not delete, gave the same assertion error at the first attempt.

**Fix.** The router drops packets to its old address. Only the emulated network changed.

**Test.** The same test with `keeps_nat_entry=True`, in `tests/transport/test_nat.py`. Both cases passed 12 concurrent runs on 4 cores.
