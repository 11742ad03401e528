"""An open check holds its subject's escrow until it is answered, or until the operator pays it."""

import pytest

from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import Replay
from tests.cli.commands import capture_command, get_error, run_command
from tests.ledger.paying_lab import PayingLab
from tests.ledger.run_log import check_credit_rules, close_check, complete_check, create_restore, open_check


def get_columns(lab, node_id):
    (row,) = (row for row in lab.export_rows() if row["node_id"] == node_id)
    return {name: row[name] for name in ("final", "pending", "held", "void", "compensation") if row[name]}


@pytest.mark.parametrize("is_complete", [False, True])
def test_credit_stays_held_through_a_restart_a_restore_and_the_finish_until_the_answer(lab, is_complete):
    lab.hold_credit(100)
    expected = lab.export_rows()
    Replay(lab.archive).save_snapshot()
    lab.append_entry(create_restore(is_complete))
    assert lab.export_rows() == expected
    for _ in range(9):
        lab.save_step()
    lab.finish_run()
    assert (get_columns(lab, 100), get_columns(lab, 101)) == ({"final": 2, "pending": 2, "held": 2}, {"final": 4})
    assert lab.state.ledger.get_credit(100).held == lab.export_rows("--accounts")[0]["held"] == 2
    assert ("from before an upgrade or a restore", "with the same directory")[is_complete] in run_command(
        "ledger", "explain", "lab:1", "--node", 100
    )
    assert not check_credit_rules(lab)
    lab.record_checks(close_check(100, 2, auditor_ids=[101], audit_amount=200))
    assert (get_columns(lab, 100), get_columns(lab, 101)) == ({"final": 4}, {"final": 6})
    assert not check_credit_rules(lab)


def test_flag_after_the_finish_voids_the_held_credit(lab):
    lab.hold_credit(100)
    lab.finish_run()
    lab.flag_node(100)
    assert get_columns(lab, 100) == {"final": 2, "void": 2} and not lab.compensate("--node=100")
    assert not check_credit_rules(lab)


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("outcome", ["passed", "forfeited", "flagged"])
def test_compensation_consumes_held_credit_so_that_no_later_result_pays_or_voids_it(lab, is_finished, outcome):
    lab.hold_credit(100)
    if is_finished:
        lab.finish_run()
    assert lab.compensate() and not lab.compensate()
    assert get_columns(lab, 100) == {"final": 2, "compensation": 2}
    if outcome == "flagged":
        lab.flag_node(100)
        lab.overturn_flag(100)
    else:
        lab.record_checks(close_check(100, 2, outcome))
    for _ in range(0 if is_finished else 4):
        lab.save_step()
    assert get_columns(lab, 100) == {"final": 2, "compensation": 2} and not lab.compensate("--node=100")
    assert [row["state"] for row in lab.export_rows("--hops") if row["node_id"] == 100][2:] == ["compensated"] * 2
    assert lab.pay_budget()["a"][0] == 4 and not check_credit_rules(lab)


@pytest.mark.parametrize("remaining_credit", [0, 2])
def test_compensation_that_another_command_overtakes_is_refused(lab, remaining_credit):
    def compensate_concurrently(entry):
        lab.append_entry(entries.CreditCompensated([100], False, "other command", 2e9, 2))

    for node_id in (100, 101) if remaining_credit else (100,):
        lab.hold_credit(node_id)
    lab.before_commit = compensate_concurrently
    exit_status, output, errors = capture_command("admin", "compensate", "lab:1", "--all", "--reason=outage")
    assert (exit_status, output) == (1, "") and f"from {2 + remaining_credit} to {remaining_credit}" in errors
    assert [row["compensation"] for row in lab.export_rows()] == [2, 0, 0, 0]


def test_compensation_of_all_nodes_omits_routine_checks_and_forfeits(lab):
    lab.hold_credit(100)
    lab.record_checks(open_check(101, 2), *complete_check(102, 2, "forfeited"), *complete_check(103, 2, "forfeited"))
    assert run_command("ledger", "unverified", "lab:1").splitlines()[1:3] == [
        "a,100,0,0,held,5,0,False,2,2",
        "c,102,0,0,forfeited,5,0,False,0,2",
    ]
    assert lab.compensate() and lab.compensate("--node=102") and not lab.compensate("--node=102")
    assert "--account and an appeal" in get_error("admin", "compensate", "lab:1", "--account=d", "--reason=outage")
    assert [(row["compensation"], row["void"]) for row in lab.export_rows()] == [(2, 0), (0, 0), (2, 2), (0, 2)]
    assert not check_credit_rules(lab)


def test_late_flag_voids_the_credit_of_its_step_even_without_an_escrow(tmp_path, monkeypatch):
    lab = PayingLab(tmp_path, monkeypatch, audit_rate=0.0)
    lab.save_work(hop_count=4)
    flags = [entries.Flag(100, "forward mismatch", bytes(32))]
    lab.save_step(lab.create_work(100, [5]), lab.create_work(101, [5]), late_flags=flags)
    assert (get_columns(lab, 100), get_columns(lab, 101)) == ({"final": 4, "void": 5}, {"final": 9})
    assert "the flag was logged with step 2" in run_command("ledger", "explain", "lab:1", "--node", 100)
    assert not check_credit_rules(lab)


def test_balances_are_the_sums_of_the_exported_transfers(lab):
    lab.hold_credit(100)
    lab.compensate()
    lab.flag_node(101)
    lab.record_checks(*complete_check(102, 2, "forfeited", auditor_ids=[103], audit_amount=100))
    transfers = lab.export_rows("--transfers")
    for row in lab.export_rows():
        own_transfers = [item for item in transfers if item["node_id"] == row["node_id"]]
        for state, column in {
            "final": "final",
            "pending": "pending",
            "void": "void",
            "compensated": "compensation",
        }.items():
            signs = ((item["target"] == state) - (item["source"] == state) for item in own_transfers)
            assert sum(sign * item["credit"] for sign, item in zip(signs, own_transfers, strict=True)) == row[column]


@pytest.mark.parametrize(
    ("outcome", "expected"),
    [("passed", {"final": 6}), ("flagged", {"final": 4, "void": 2}), ("compensated", {"final": 4, "compensation": 2})],
)
def test_check_whose_result_a_restore_may_have_lost_holds_no_later_credit(lab, outcome, expected):
    lab.record_checks(open_check(100, 2))
    lab.append_entry(create_restore(is_complete=False))
    lab.save_work()
    for _ in range(3):
        lab.save_step()
    assert get_columns(lab, 100) == {"final": 4, "pending": 2, "held": 2} and not check_credit_rules(lab)
    assert "2 credits are held by checks from before" in run_command("ledger", "explain", "lab:1", "--node", 100)
    if outcome == "passed":
        lab.record_checks(close_check(100, 2))
    elif outcome == "flagged":
        lab.flag_node(100)
    else:
        lab.compensate()
    lab.save_step()
    assert get_columns(lab, 100) == expected and not check_credit_rules(lab)


@pytest.mark.parametrize("is_overdue", [False, True])
def test_compensation_after_a_lossy_restore_omits_the_escrow_behind_a_routine_check(lab, is_overdue):
    lab.hold_credit(100)
    lab.append_entry(create_restore(is_complete=False))
    lab.save_work()
    lab.record_checks(opened := open_check(100, 50), entries.CheckProgress(opened.check_id, 100, b"", is_overdue))
    held_credit = get_columns(lab, 100)["held"]
    if not is_overdue:  # The node works on while the command runs.
        lab.before_commit = lambda _: lab.save_work()
    assert held_credit > 2 and lab.compensate()
    assert get_columns(lab, 100)["compensation"] == (held_credit if is_overdue else 2)
    assert not lab.compensate() and not check_credit_rules(lab)


def test_answer_releases_the_credit_that_a_second_lossy_restore_has_detached(tmp_path, monkeypatch):
    lab = PayingLab(tmp_path, monkeypatch)
    for sequence in (1, 2):
        lab.save_work()
        lab.record_checks(open_check(100, sequence))
        lab.append_entry(create_restore(is_complete=False))
    lab.record_checks(close_check(100, 2))
    lab.finish_run()
    assert lab.get_amounts(100) == (2, 2, 0)


def test_lossy_restores_of_an_earlier_release_keep_their_credit_in_one_group(tmp_path, monkeypatch):
    lab = PayingLab(tmp_path, monkeypatch)
    for sequence in (1, 2):
        lab.save_work()
        lab.record_checks(open_check(100, sequence))
        lab.append_entry(create_restore(is_complete=False, separates_holds=False))
    lab.record_checks(close_check(100, 2))
    lab.finish_run()
    assert lab.get_amounts(100) == (0, 4, 0)
