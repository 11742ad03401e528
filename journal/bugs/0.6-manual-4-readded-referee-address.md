# The replacement of a removed referee used the address of the lost machine (manual-4)

**Found by** an independent test of the manual.

**How it showed.** `admin add-referee --index 1 --address NEW` gave a referee that listened on the old address.

**Cause.** A process took the first contact with its id, and the referees of the run file came before the added one.

**Fix.** The added contact comes first.

**Test.** `tests/runlog/test_own_contact.py`.
