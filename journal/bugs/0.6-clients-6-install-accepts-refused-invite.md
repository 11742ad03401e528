# The installer registered an invite that `join` refuses

**Found by** an independent test of the clients (clients-6).

**How it showed.** With an invite of another run or account, it reported success and overwrote the only copy of the working invite. Every start then failed.

**Cause.** `volunteer install` checked only the invite's syntax.

**Fix.** `check_installation` checks the directory's key, the port and the device, and asks the lab about the invite, the account's limit and the caps. If no coordinator answers, it accepts the command unless that would replace another invite.

**Cost.** One request to the lab, which can wait for its timeout of 8 s a coordinator. With a lab that refuses the connection, the command took 0.42 to 0.60 s instead of 0.34 to 0.37 s (three alternating runs).

**Tests.** `tests/cli/test_installation_lifecycle.py` and `test_invite_that_no_lab_confirms_does_not_replace_the_installed_one`.

**What remains.** A first installation while the lab is down is accepted, as `join` would wait. A refusal then shows in `volunteer status`.
