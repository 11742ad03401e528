"""A supervisor whose log lacks a lease must not refuse the work on it for good."""

import pytest

from tests.verification.audit_harness import SUBJECT_ID, Harness


@pytest.mark.parametrize(("has_lease", "expected"), [(True, (3, {})), (False, (0, {"stale": 3}))])
def test_update_waits_for_its_lease_until_it_is_stale(has_lease, expected):
    harness, batch_ids = Harness(audit_rate=0.0), [50, 51, 52]
    state, member = harness.stage.state, harness.members[SUBJECT_ID]
    harness.submit(receipts=list(map(harness.sign_receipt, batch_ids)))
    assert harness.admission.select_updates([member]) == {}
    if has_lease:
        state.batches.open_lease(state.step, batch_ids)
    else:
        harness.set_step(state.config.pipeline.max_staleness + 1)
    admission = harness.admission.select_updates([member])[SUBJECT_ID]
    assert (sum(len(update.header.batch_ids) for update in admission.admitted), admission.refused_hops) == expected
