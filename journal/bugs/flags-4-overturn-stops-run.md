# A flag and its overturn without a step between them stopped the run

**Found by** an independent test of flags.

**How it showed.** After a flag during a pause, `admin overturn` and `admin resume`, every round failed until the coordinator restarted.

**Cause.** Workers drop the updates that depend on a flagged node at once, but the supervisor refused them only at a cutoff. After the overturn it
planned them, and their workers contributed nothing.

**Fix.** The supervisor marks these updates as refused when it applies the flag. Their grants stay free for the salvaged hops after an overturn too.

**Cost.** One scan of the submitted updates for each flag entry; not measured.

**Test.** The first two tests in `tests/coordinator/test_overturn.py`.
