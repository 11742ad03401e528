# An update was saved while its screen was open

**Found by** an independent review of [the fix for silent forgers](K12-silent-forger.md).

**How it showed.** A supervisor with scripted replicas prepared a record with an update whose screen had not ended.

**Cause.** At its last cutoff, an update was admitted despite its screen, so that a late screener could not make it stale. One old hop gives any update its last cutoff.

**Fix.** The round still includes it, but the record waits for the screen. If the node becomes a suspect or leaves meanwhile, the round is repeated.
No later round of that step admits an unscreened update, so a node cannot cause a second repetition.

**Later repair.** An independent test found that the record also waited for a referee that was down. Each wait lengthened the next timeout, so steps grew from 1.5 s to 18 s.
The record now waits only for an available screener, since the screen of any other ends without a result.

**Cost.** Such a step can be longer by one screen's timeout and one round. That was not measured.

**Test.** `tests/coordinator/test_open_screens.py`.
