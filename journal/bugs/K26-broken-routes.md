# Broken routes to a few workers counted against them

**Found by** the design itself, which listed it as a limit.

**How it showed.** In the simulator, a worker that its referee or its supervisor could not reach lost its escrow at the deadline, although it was online.

**Cause.** The lab recognizes its own outage by missing most workers. A check had one route to its subject.

**Fix.** After an unanswered attempt, the referee alternates between its own route and the supervisor's connection to the subject (`ProxyFetch`). A coordinator that redirects a node with open checks gives its contact to the supervisor (`SubjectSeen`), which continues its checks. Giving the check to more peers was rejected, since a subject could refuse auditors until its partner is chosen.

If the subject reaches no coordinator, the referee dials its last known contact, at intervals that triple. The log has that contact with each check that can void credit, so a new supervisor knows it too.

**What remains.** A worker that reaches neither its supervisor nor a referee sends the lab what an offline one does: nothing. Peers get its checks until its session ends, and lack their weights a few steps later.

**Cost.** A subject that ignores the referee can make its supervisor carry its evidence, one check at a time. Not measured. Two messages, and one contact in the log for each sampled check. A node that leaves for good with a sampled update or pass costs the referee about ten dials in 72 hours (computed).

**Test.** `tests/testbed/test_audit_route_cases.py`. What remains is in `tests/known_bugs/test_honest_pay.py`.
