"""Open bugs by which a forger stays unflagged after failures of the lab."""

from unittest import mock

import pytest

from swarmpipe.protocol.work import HopRecord, Receipt
from tests.known_bugs.marks import mark_open, require_setup
from tests.testbed.copy_cases import start_copy_case
from tests.testbed.test_save_after_verdict import FORGERS, lose_evidence_and_forger
from tests.verification.audit_harness import Harness
from tests.verification.test_checks import start_round
from tests.verification.test_edges import (
    RARE_SAMPLES,
    exchange_receipts,
    forge_gradient,
    list_later_checks,
    start_consumer,
)


@pytest.mark.known_bug
@mark_open("a flag needs evidence that anyone can replay")
def test_forger_whose_verdict_has_lost_its_evidence_is_flagged(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 5, 1, FORGERS, audit_rate=1.0) as case:
        lose_evidence_and_forger(case, monkeypatch)
        (node_id,) = case.list_cheater_ids()
        balance = case.state.ledger.get_balance(node_id)
        require_setup(balance.has_unflagged_verdict or balance.is_flagged, "a verdict")
        case.advance_time(60.0)
    assert node_id in case.state.flags


@pytest.mark.parametrize(
    "has_failover",
    [False, pytest.param(True, marks=mark_open("K18: the record lacks a receipt that follows its round"))],
)
def test_conflicting_receipt_that_arrives_during_a_round_is_checked_after_both_supervisors_fail(has_failover):
    harness = Harness(**RARE_SAMPLES)
    harness.save_step()
    committed, forged = forge_gradient(harness)
    consumer, sent = start_consumer(harness)
    header = mock.Mock(batch_ids=[committed.read(Receipt).batch_id], sequence=0)
    consumer._edges.add_update(103, header, [HopRecord(forged, None, None, forged, forged)], 0)
    start_round(harness, {})
    exchange_receipts(harness, consumer, sent)
    harness.save_step()
    if has_failover:
        harness.start_scheduler()
        exchange_receipts(harness, *start_consumer(harness))
    harness.submit(receipts=[committed])
    assert list_later_checks(harness) == [forged]
