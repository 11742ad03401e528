# history-6: after the finish, a moved worker could not release its held credit

**Found by** an independent check of a recorded run with faults.

**How it showed.** The worker exited at each start with "284 credits are held" and "0 audits open", or waited for ever for a check that was closed.

**Cause.** A supervisor followed `AuditsRecorded` only if the entry named its stage. A moved node's former supervisor logs under the former stage, and no step follows the finish.

**Fix.** A supervisor follows the events of its nodes in every such entry, and reads a node's checks from the ledger when it registers.

**Cost.** Each supervisor looks up the stage of every node in every such entry.

**Test.** `test_supervisor_follows_the_checks_that_a_moved_nodes_former_supervisor_logs` in `tests/verification/test_obligations.py`.
