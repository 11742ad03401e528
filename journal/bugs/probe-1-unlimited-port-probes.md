# A worker could request port probes without a limit

**Found by** an independent review of the fix for forwarded ports.

**How it showed.** Each request made a supervisor or a relay dial the worker and shake hands, and none was refused.

**Cause.** The sender's budget covers the handling of its message, but not the connection that the handler opens.

**Fix.** Each node has a budget of probes at each such process, shared by all its connections.

**Cost.** A node that reconnects more than 16 times in a row waits up to 4 s for each further probe.

**Test.** `test_port_probes_are_limited_for_each_node` in `tests/transport`.
