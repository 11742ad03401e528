# A cap of 1e308 GB crashed the worker

**Found by** an independent test of the clients and connectors (u-clients-7).

**How it showed.** The page saved that disk cap, and the worker ended with a `ValueError`.

**Cause.** Its byte count is infinite.

**Fix.** The page and the commands refuse a cap whose byte count overflows.

**Cost.** None.

**Test.** `test_cap_whose_byte_count_overflows_is_refused`.
