# manual-1: step 1 of the restore guide lost saved steps on separate machines

**Found by** an independent test of the manual.

**How it showed.** The guide said to stop the old lab first. With its directories on their own machines, the restore then found no store, and lost steps 8 to 13 with every disk intact.

**Cause.** The order of the steps, which a rehearsal on one machine hides. The refusal named no remedy.

**Fix.** The guide says to leave the coordinators running, and to stop them afterwards. The refusal of a loss says to start them on their own machines.

**Tried first.** The report also suggested collecting the directories on one machine. Copies keep every entry, but a marker in them fences nothing, so that restore now gets a new run id.

**Cost.** None.

**Test.** `test_refusal_of_a_loss_says_to_start_the_coordinators` in `tests/cli/test_restore_proof.py`.
