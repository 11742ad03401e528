"""A supervisor keeps the receipts of admitted updates in memory only, so its successor cannot recognize a conflict."""

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.work import Receipt
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_edges import LIFETIME_STEPS, RARE_SAMPLES, list_checked_receipts

LOST_COMMITMENTS = pytest.mark.xfail(raises=AssertionError, strict=True, reason="the log has no receipt ids")


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=LOST_COMMITMENTS)])
def test_receipt_that_conflicts_with_a_saved_update_is_checked(has_failover):
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    harness.submit(receipts=[committed := harness.sign_receipt()])
    harness.save_step()
    if has_failover:
        harness.start_scheduler()
    sent = harness.signers[SUBJECT_ID].sign(replace(committed.read(Receipt), output_root=b"forged"))
    harness.consume_receipt(sent)
    checked_receipts = []
    for _ in range(LIFETIME_STEPS):
        harness.save_step()
        checked_receipts += list_checked_receipts(harness)
    assert sent in checked_receipts
