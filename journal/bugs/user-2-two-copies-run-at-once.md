# Two copies of a worker's directory ran at once

**Found by** an independent test of the clients and connectors.

**How it showed.** During a pause, the coordinator restarted and a copy joined while the original slept. Both then showed `working`, replaced each other's connections, and made no hop.

**Cause.** A new supervisor relies on the step number to exceed earlier grants. Without a save it granted the same incarnation again, and only a lower one was refused.

**Fix.** `Register` carries a random id of the process. Of two processes with one incarnation, the second to register is refused.
The log's length in place of the step was rejected, since two directories can also propose the same minimum.

**Cost.** Protocol: a field of `Register`.

**Test.** `test_only_one_process_registers_with_an_incarnation_that_two_supervisors_granted` in `tests/worker/test_identity.py`.
