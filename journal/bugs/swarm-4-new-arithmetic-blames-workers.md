# A change of `arithmetic` told honest volunteers that theirs was wrong

**Found by** an independent test of the core.

**How it showed.** After `admin update`, all six workers had 8 to 15 hops refused as `wrong_arithmetic`, with advice about GPUs.

**Cause.** Updates from before the change were compared with the new settings.

**Fix.** Only updates of the current settings are compared. Earlier ones are `stale`, as after any other change.

**Cost.** None.

**Test.** `tests/coordinator/test_refusal_reasons.py`.
