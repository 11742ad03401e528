# Suspects in two stages stopped all saving

**Found by** an independent test of the core.

**How it showed.** Cheaters in two stages were disputed and went offline. No step was saved, which could last until `audit_deadline_s`.

**Cause.** Every waiting update depended on a suspect. Such an update waits until it is stale, only a saved step ages it, and an empty step was never saved.

**Fix.** A stage that has prepared an empty step names the suspects that hold back its work. One step interval after the cutoff, the leader saves that step.
`check` accepts an empty step only if its entry names suspects.

**Cost.** Up to `max_staleness` + 1 empty steps of two intervals each, and the deferred updates become stale, as they do in a larger swarm. `StepSaved` has a
new field.

**Test.** `tests/testbed/test_offline_suspects.py`.
