# A drain that starts together with `join` can miss it

**Found by** an independent test of the fix of edge-11.

**How it showed.** After `join & volunteer drain`, the worker worked in four of eight attempts.

**Cause.** The operating system can run either command first.

**Fix.** None is possible. If the drain runs first, the worker cannot tell this from a restart, after which [it must work](join-1-join-after-a-drain-exits.md). The drain truthfully says that no worker runs.

**Cost.** None.

**Test.** `tests/volunteer/test_early_drain.py` covers both orders.
What remains is an expected failure in `tests/known_bugs/test_ambiguous_inputs.py`.
