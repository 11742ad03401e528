# An update of the sequence length and its chunks crashed the coordinator

**Found by** two independent tests, of the clients and of the operator's tools (connector-1, tools-1).

**How it showed.** After `admin update` from 128 tokens in 4 chunks to 256 in 8, the coordinator exited with a `ValidationError` after each restart. Other pairs ended it at once. `ledger export --hops` failed too.

**Cause.** `Mixture` combined the shape of each phase with the `sequence_chunk_count` of the process's start, and `RunConfig` rejects a pair that does not divide.

**Fix.** Reading does not depend on chunks, so `Mixture` uses one chunk for every phase. An affected run continues after the upgrade.

**Cost.** None.

**Test.** `test_phases_are_read_with_any_sequence_chunk_count_of_the_run` in `tests/data/test_mixture.py`.
