# After a false alarm, a true alarm deferred no consumer

**Found by** the design itself, which listed it as a limit.

**How it showed.** For 256 steps after a false alarm, which a partner can raise, the consumers of a forger were saved until a replay had failed. An alarm also deferred nothing if its screener was party
to another dispute, even if that screener was the referee.

**Cause.** Both exceptions kept false alarms from making honest updates stale during a whole check, and ignored true alarms with them.

**Fix.** Such an alarm makes a suspect at once, and the referee repeats the screen, like one that [was not served](K12-silent-forger.md). Its pass ends the suspicion and takes the screener's screens away.
Its alarm always opens a dispute.

**Cost.** One screen at the referee for each such alarm. A false one defers the subject's consumers for that long, so those that miss their last cutoff meanwhile become stale. An honest node
whose local weights fail the referee's screen too now defers its consumers each time.

**Test.** `test_alarm_after_a_false_alarm_defers_consumers_unless_the_referee_refutes_it`, which replaces a test that asserted the bug, and `test_second_open_alarm_of_one_screener_defers_consumers`, in
`tests/verification/test_screening.py`.
