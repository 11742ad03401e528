"""An open bug of the checker's rules for payouts."""

import pytest

from swarmpipe.ledger.payouts import Payout, PayoutRow
from swarmpipe.runlog import entries
from tests.known_bugs.marks import mark_open, require_setup
from tests.ledger.conftest import lab  # noqa: F401
from tests.ledger.run_log import check_credit_rules

UNCONFIRMED = mark_open("v-restore-6: the checker counts a payout only from its PayoutWritten")


@pytest.mark.parametrize("is_confirmed", [True, pytest.param(False, marks=UNCONFIRMED)])
def test_checker_reports_the_repetition_of_an_unconfirmed_payout(lab, is_confirmed):  # noqa: F811
    def log_payout(number):
        payout = Payout(number, lab.state.entry_count, lab.state.step, 0.0, "USD", 2, 100, 0, "")
        lab.append_entry(entries.PayoutLogged(payout, 0, True, [PayoutRow(name, 2, 25, 2, 25) for name in "abcd"]))

    log_payout(1)
    if is_confirmed:
        lab.append_entry(entries.PayoutWritten(1))
    require_setup(not check_credit_rules(lab), "a valid first payout")
    log_payout(2)
    lab.append_entry(entries.PayoutWritten(2))
    require_setup(len(lab.state.ledger.payouts.items) == 2, "two logged payouts")
    assert any("a second time" in violation for violation in check_credit_rules(lab))
