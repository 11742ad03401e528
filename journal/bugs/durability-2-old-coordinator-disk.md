# A coordinator with an old disk saved the same steps again

**Found by** an independent test of durability.

**How it showed.** The only coordinator returned with an image of step 9 after step 17 was saved. Steps 10 to 17 got second weights, and the referee spliced both
histories and crashed.

**Cause.** The coordinator compared its log only with the archive on the same disk, and followers compared nothing but counts.

**Fix.** A position is a count and a chained hash. A starting coordinator compares the positions of its peers and referees with its log, and serves only once a referee or
a serving coordinator has answered, or after 10 s a majority of three or five. Each read of a referee or a supervisor host shows its position too. Workers keep a receipt
of the latest saved step, which covers a lab whose disks are all old. A log that lacks any of these ends the coordinator, with the remedy.

**Rejected.** Catching up from the referee: it may lag behind the lost disk, so the steps after its last one would still get two contents. Waiting for a referee also with
three coordinators: a connected majority must save.

A single coordinator cannot limit its wait to some restarts. An old image equals the disk that a crash or a clean stop at that moment left, so no marker on it can tell them apart.
Nor can a marker in memory, since the directory may have run on another machine meanwhile. A short downtime proves nothing without a trusted clock. A worker's receipt can prove
a later step, but no receipts prove that there was none: its holders may be absent. Where it cannot tell, promise 5 requires a pause rather than two contents for a step.

**Cost.** A single coordinator no longer restarts while every referee is down; `admin add-referee` replaces a lost one. A restart of three without a referee takes 10 s
longer. Archives and `log.sqlite` have format version 2, which 0.4.0 refuses. A worker writes a file of about 70 bytes for each step. Speed was not measured.

**Test.** `tests/promises/test_old_disks.py`, `tests/testbed/test_old_lab_image.py` and `test_copy_of_another_history_is_not_extended`.
