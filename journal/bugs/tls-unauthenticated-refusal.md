# Another lab at a coordinator's address ended admitted workers

**Found by** a review of how the code uses TLS. It was not seen in a run before its test.

**How it showed.** A worker without a session polls the invite's addresses for a restored lab. A certificate of another run there, or a hello with another wire version, ended the worker, with its open audits.

**Cause.** Neither authenticates anybody, yet both raised a final `UserError`.

**Fix.** The poll ignores them, and an admitted worker that starts shows the reason and retries. A machine that is not admitted yet still exits, since it has nothing to lose.

**Cost.** An admitted worker of an incompatible release waits with the advice to upgrade, instead of exiting with it.

**Test.** `test_member_waits_while_another_lab_has_the_address_of_its_own` in `tests/worker/test_session_survival.py`.
