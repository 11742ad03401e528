"""A supervisor's failover forgets the consumed receipts that its stage's updates have not matched yet."""

import pytest
from msgspec.structs import replace

from swarmpipe.protocol.work import Receipt
from tests.verification.audit_harness import SUBJECT_ID, Harness
from tests.verification.test_edges import LIFETIME_STEPS, RARE_SAMPLES, list_checked_receipts

LOST_RECEIPTS = pytest.mark.xfail(raises=AssertionError, strict=True, reason="the log has no consumed receipts")


@pytest.mark.parametrize("has_failover", [False, pytest.param(True, marks=LOST_RECEIPTS)])
def test_consumed_receipt_that_conflicts_with_a_later_update_is_checked(has_failover):
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    committed = harness.sign_receipt()
    sent = harness.signers[SUBJECT_ID].sign(replace(committed.read(Receipt), output_root=b"forged"))
    harness.consume_receipt(sent)
    if has_failover:
        harness.start_scheduler()
    harness.submit(receipts=[committed])
    checked_receipts = []
    for _ in range(LIFETIME_STEPS):
        harness.save_step()
        checked_receipts += list_checked_receipts(harness)
    assert sent in checked_receipts
