# A worker did not notice that its port had closed

**Found by** an independent test of the volunteer's commands.

**How it showed.** An online worker earned nothing, and lost its pending credit.

**Cause.** The discovery ran only for a registration, and returned its previous result while the relay's connection answered.

**Fix.** The discovery repeats every 20 to 30 s, and probes again. An open worker needs two failed probes to change its contact, and can become open again. The referee can also [fetch through the supervisor](K26-broken-routes.md).

**Cost.** One probe costs 4 ms of CPU time at both ends together on loopback. 4,000 open workers would cause 160 a second.

**Test.** `tests/transport/test_rediscovery.py`.
