# Workers never rejoined a restored lab whose surviving address had another index

**Found by** an independent test of the operator's tools.

**How it showed.** A lab of three coordinators was restored onto the machine of the second. Workers got their certificates, and then repeated "its certificate has node_id=1; expected 2".

**Cause.** Coordinators are numbered by position, and a worker dialled them under the ids of its invite until its first session.

**Fix.** `JoinReply` lists the lab's coordinators, and the worker keeps them in `identity.json`. An invite that shares no address with that list, such as one for a proxy, keeps its own.

**Cost.** Protocol: a field of `JoinReply`.

**Test.** `test_member_takes_the_coordinator_ids_of_the_lab_that_admits_it` in `tests/worker/test_session_survival.py`.
