# The disk estimate omitted the evidence of passes

**Found by** an independent test of the clients and connectors.

**How it showed.** With steps of 45 s and large microbatches, a worker exceeded a `--max-disk-gb` that `doctor` had accepted, and exited with audits open.

**Cause.** The estimate predates the rule that each pass is synced.

**Fix.** It includes the inputs of the hops that a 40 Mbps uplink allows in `max_staleness` + 2 steps. The protocol's own bound would add 31 GB at `20b`, and refuse machines that never need that.
A faster worker could then still exceed its cap, so a worker under a cap now takes no microbatch while its stored passes fill that part of the estimate and the rest of the cap.

**Cost.** A `20b` replica needs 3.2 GB more disk. A fast worker whose cap barely exceeds the estimate works as if on 40 Mbps. The limit applies at each heartbeat and update, so the hops in between exceed it.

**Test.** `tests/planning/test_requirements.py` and `tests/volunteer/test_usage_caps.py`.
