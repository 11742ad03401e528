# A referee with a full disk lengthened every step

**Found by** the developers, from an independent review's lead about a frozen referee.

**How it showed.** All workers had one account, so the referee was their only screener. While it could write no file, real steps took 14 to 26 s instead of 2.
A frozen one delayed only one step by 10 s, because the transport closes a silent connection.

**Cause.** [Saves wait for the screens of an available referee](route-2-referee-outage-lengthens-steps.md), and every connected one counted as available.

**Fix.** A referee whose latest poll was refused or timed out is unavailable.

**Cost.** A single coordinator also polls its referee twice a second.

**Test.** `tests/testbed/test_unresponsive_referee.py`.
