# `volunteer install --forfeit-audits` applied at every login

**Found by** an independent test of the clients, which read the code.

**How it showed.** The option was stored, so any later start with an older copy of the directory would have voided the pending credit without a question.

**Cause.** `install` stores all options of `join`.

**Fix.** `install` refuses the option, and says to give it once to `join`.

**Cost.** None.

**Test.** `test_audits_cannot_be_forfeited_at_every_login` in `tests/volunteer/test_autostart.py`.
