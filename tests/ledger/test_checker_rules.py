"""Each test plants one fault in the ledger or its log, for the checker's own rules to find."""

import pytest
from msgspec.structs import replace

from swarmpipe.ledger.escrow import Escrow
from swarmpipe.ledger.payouts import Payout, PayoutRow
from swarmpipe.ledger.transfers import Transfer
from swarmpipe.protocol.audit_messages import Forfeit
from swarmpipe.runlog import entries
from tests.ledger.run_log import check_credit_rules, complete_check, create_signer, get_check_id


def assert_violation(lab, text):
    violations = check_credit_rules(lab)
    assert any(text in line for line in violations), violations


@pytest.mark.parametrize(
    "forfeit",
    [
        None,
        create_signer(101).sign(Forfeit(get_check_id(2))),
        replace(create_signer(101).sign(Forfeit(get_check_id(2))), signer_id=100),
        create_signer(100).sign(Forfeit(get_check_id(1))),
    ],
    ids=["absent", "other_signer", "other_key", "other_check"],
)
def test_void_credit_without_the_signed_forfeit_of_its_check(lab, forfeit):
    lab.record_checks(*complete_check(100, 2, "forfeited", forfeit=forfeit))
    assert_violation(lab, "without its signed forfeit")


def test_removal_of_a_node_with_an_open_check(lab):
    lab.hold_credit(100)
    lab.append_entry(entries.NodeRemoved(100))
    assert_violation(lab, "removed from its account with an open check")


def test_finish_that_pays_held_credit(lab, monkeypatch):
    def release_without_holds(escrow, *arguments):
        escrow.holds.clear()
        return release_credit(escrow, *arguments)

    lab.hold_credit(100)
    lab.finish_run()
    release_credit = Escrow.release_credit
    monkeypatch.setattr(Escrow, "release_credit", release_without_holds)
    assert_violation(lab, "has a sampled audit that has not passed")


def test_compensation_that_leaves_the_held_credit_payable(lab, monkeypatch):
    lab.hold_credit(100)
    lab.compensate()
    monkeypatch.setattr(Escrow, "pay_compensation", lambda *_: [Transfer(100, "unearned", "compensated", 2)])
    assert_violation(lab, "has compensation=2, but at most 0")


@pytest.mark.parametrize(
    ("number", "rows", "expected"),
    [
        (2, [PayoutRow(name, 2, 25, 2, 2525) for name in "abcd"], "a second time"),
        (2, [PayoutRow(name, 2, 25, 4, 2525) for name in "abcd"], "payouts cover 4 credits"),
        (2, [PayoutRow(name, 2, 26, 4, 2526) for name in "abcd"], "above its budget"),
        (2, [PayoutRow(name, 0, 0, 2, 2500) for name in "abc"], "omits the total of account 'd'"),
        (1, [PayoutRow(name, 0, 0, 2, 2500) for name in "abcd"], "payout 1 follows payout 1"),
    ],
)
def test_wrong_payout(lab, number, rows, expected):
    lab.pay_budget()
    lab.append_entry(entries.PayoutLogged(Payout(number, 0, 5, 0.0, "USD", 2, 100, 0, ""), 0, True, rows))
    assert_violation(lab, expected)
