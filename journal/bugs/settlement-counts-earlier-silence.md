# The settlement's deadline counted time from before the end of training

**Found by** an independent test of the core, from the code.

**How it showed.** A connected worker had not answered the referee for a few minutes when training ended. Its escrow became unverified 8 s later, instead of after 60 s (one supervisor with scripted verifiers).

**Cause.** The referee's verdict attributes all time since its previous verdict, and all of it counted toward the settlement.

**Fix.** The settlement counts only the part since the end of training.

**Cost.** Such a finish takes the documented time.

**Test.** `tests/verification/test_settlement_start.py`.
