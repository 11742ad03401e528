# A reinstalled lab could start the run anew

**Found by** the developers, as a known limit.

**How it showed.** With every surviving archive offline, an empty lab started at step 0, and a survivor that returned later was spliced or ignored.

**Cause.** A coordinator or referee that did not answer counted as one without a log, and survivors were asked only while the log was empty.

**Fix.** A run is created only once every coordinator and referee of `run.json` has answered that its archive is empty. Until then the coordinator and `status` name
the missing addresses. If all of them were reinstalled, their directories equal those of a first start. An added referee or supervisor host that returns, or a running
worker with a receipt, then ends the coordinators, and its archive is never extended.

**Rejected.** Waiting only for one referee, or only for a majority of the coordinators: the process that is offline can be the one with the log.

**Cost.** The first start needs the whole lab. Later starts do not.

**Test.** `tests/testbed/test_reinstalled_lab.py`, and on real processes `tests/promises/test_lost_log.py`.
