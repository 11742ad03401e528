# Steps grew without a bound during a referee's outage

**Found by** an independent test of the fix for open screens.

**How it showed.** All workers had one account, so the referee was their only screener. Within 75 s of its outage, saves went from 4.5 to 19 s apart.

**Cause.** A cutoff, and then a record, waited for screens that the absent referee could not report. Each wait lengthened the step interval, from which the next wait follows.

**Fix.** Neither waits for a screener that is unavailable. One run then saved 63 steps in 90 s of the outage. Runs on busier cores had saved 4, and 13 with only the record's wait removed.

**Cost.** An update without an available screener is saved unscreened, and is only sampled for an audit.

**Test.** `tests/coordinator/test_open_screens.py`.
What remains is an expected failure in `tests/known_bugs/test_incomplete_checks.py`.
