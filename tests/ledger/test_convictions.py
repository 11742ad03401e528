"""A verdict that waits for the next step already counts for pay, for the account and in the operator's reports."""

import pytest

from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.runlog import entries
from tests.cli.commands import run_command
from tests.ledger.test_held_credit import get_columns

FLAG = entries.Flag(100, "forward mismatch", bytes(32))


@pytest.fixture
def convicted_lab(lab):
    """Nodes 100 and 101 have held credit, and node 100 is convicted."""
    lab.hold_credit(100)
    lab.hold_credit(101)
    lab.append_entry(entries.NodesConvicted([FLAG]))
    return lab


def test_compensation_omits_a_convicted_node(convicted_lab):
    lab = convicted_lab
    assert not lab.compensate("--node=100") and not lab.compensate("--account=a")
    assert lab.compensate()
    lab.save_step(late_flags=[FLAG])
    assert get_columns(lab, 100) == {"final": 2, "void": 2}
    assert get_columns(lab, 101) == {"final": 2, "compensation": 2}


def test_leader_refuses_a_compensation_that_was_read_before_the_conviction(convicted_lab):
    entry = entries.CreditCompensated([100, 101], False, "outage", 0.0, credit=4)
    assert "convicted node 100" in find_operator_rejection(convicted_lab.state, entry, False)


def test_reports_show_the_conviction(convicted_lab, monkeypatch):
    monkeypatch.setattr("swarmpipe.cli.admin.get_run_location", lambda _: convicted_lab.location)
    assert FLAG.reason in run_command("admin", "flags", "lab:1")
    rows = run_command("ledger", "unverified", "lab:1")
    assert "101" in rows and "100" not in rows
    explanation = run_command("ledger", "explain", "lab:1", "--node", 100)
    assert "takes effect with step 6" in explanation and "compensate" not in explanation
    assert "with step 6" in find_operator_rejection(convicted_lab.state, entries.FlagOverturned(100), False)


def test_conviction_suspends_the_account_and_its_flag_adds_no_incident(convicted_lab):
    lab = convicted_lab
    assert "is suspended" in lab.state.get_account_rejection("a") and lab.state.is_suspended(100)
    lab.save_step(late_flags=[FLAG])
    assert lab.state.get_suspension_end("a") == lab.state.step + lab.config.verification.holding_steps
