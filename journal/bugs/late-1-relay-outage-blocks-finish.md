# A relay outage and a broken route blocked `admin finish`

**Found by** an independent test of [the fix for IPv6-only peers](client-8-private-address-counts-as-open.md).

**How it showed.** With the relay down and no route from the referee to one open worker, the settlement waited until the relay returned.

**Cause.** A referee that cannot reach the subject's relay defers the check, and every contact now has a relay. Only an unanswered check made the supervisor proxy the next attempt. Workers behind NAT had that fault before.

**Fix.** Such a deferral changes the route too. The check of a subject that answers on neither route still waits for the relay.

**Cost.** None. **Test.** `test_referee_fetches_through_the_supervisor_while_the_relay_is_down`.
