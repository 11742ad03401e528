"""A verdict that waits for the next step already counts for pay, for the account and in the operator's reports."""

import asyncio

import pytest

from swarmpipe.coordinator.audit.logged_checks import Progress
from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.protocol.audit_messages import Attestation
from swarmpipe.protocol.encoding import encode
from swarmpipe.protocol.signing import Signer
from swarmpipe.runlog import entries
from swarmpipe.verification.evidence_keys import put_verdict
from tests.cli.commands import run_command
from tests.ledger.run_log import check_credit_rules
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


def log_dispute(lab):
    (check_id,) = lab.state.ledger.get_balance(100).open_checks
    lab.record_checks(entries.CheckProgress(check_id, 100, b"", is_held=True, is_disputed=True))
    assert "held disputed" in run_command("ledger", "unverified", "lab:1")


def store_verdict_without_evidence(lab):
    asyncio.run(put_verdict(lab.store, FLAG))


def log_progress(lab, progress):
    (check_id,) = lab.state.ledger.get_balance(100).open_checks
    lab.record_checks(entries.CheckProgress(check_id, 100, encode(progress), is_held=True))


def log_dispute_of_0_6_0(lab):
    log_progress(lab, Progress("held", attestations=[Signer(101, bytes(32)).sign(Attestation(b"statement", b""))]))


def log_alarm_of_screen(lab):
    log_progress(lab, Progress("held", screener_id=101))


def log_verdict_without_evidence(lab):
    lab.append_entry(entries.VerdictsFound([FLAG]))


@pytest.mark.parametrize("add_verdict", [store_verdict_without_evidence, log_verdict_without_evidence])
def test_node_whose_verdict_has_no_evidence_is_not_compensated(lab, add_verdict):
    lab.hold_credit(100)
    lab.hold_credit(101)
    add_verdict(lab)
    assert not lab.compensate("--account=a") and not lab.compensate("--node=100") and lab.compensate()
    assert (get_columns(lab, 100).get("compensation"), get_columns(lab, 101)["compensation"]) == (None, 2)
    assert check_credit_rules(lab) == []


@pytest.mark.parametrize("fail_replay", [log_dispute, log_dispute_of_0_6_0, log_alarm_of_screen])
def test_node_with_a_failed_replay_is_compensated_only_by_its_id(lab, fail_replay):
    lab.hold_credit(100)
    lab.hold_credit(101)
    fail_replay(lab)
    assert not lab.compensate("--account=a")
    assert "Omitted node 100" in run_command("admin", "compensate", "lab:1", "--all", "--reason=outage")
    assert (get_columns(lab, 100).get("compensation"), get_columns(lab, 101)["compensation"]) == (None, 2)
    assert lab.compensate("--node=100") and get_columns(lab, 100)["compensation"] == 2


def test_verdict_from_before_an_overturn_prevents_no_compensation(lab):
    store_verdict_without_evidence(lab)
    log_verdict_without_evidence(lab)
    lab.append_entry(entries.NodesFlagged([FLAG]))
    lab.overturn_flag(100)
    lab.save_work()
    lab.hold_credit(100)
    assert lab.compensate() and get_columns(lab, 100)["compensation"]
