# A drain exited with audits open

**Found by** independent tests of the volunteer's commands (volunteer-5) and of the core (core-1).

**How it showed.** `drain` exited within 2 s, and the escrow expired, if the worker had no session yet, was over its traffic cap, or got new settings meanwhile.

**Cause.** The drain followed one replica object, and the runner drained only a working worker.

**Fix.** While the directory has evidence, a drain waits for the first session. It follows each new replica, and also waits for admissions that may bring a sample. The runner drains an audit-only worker, and starts one if it is suspended. The exit message warns whenever audits may be open.

**Cost.** Without a network, a drain with stored evidence takes a minute. A drain outside `--hours` connects once.

**Test.** `tests/testbed/test_drain_cases.py` and `tests/volunteer/test_drain.py`.
