"""`ledger payout` pays each credit once, in exact amounts."""

import csv
import io
from decimal import Decimal

import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmpipe.ledger.lots import Lot
from swarmpipe.ledger.payouts import divide_budget
from swarmpipe.ledger.transfers import Transfer
from swarmpipe.reports.payout_files import format_amount, parse_amount
from swarmpipe.runlog import entries
from swarmpipe.runtime.errors import UnavailableError
from tests.cli.commands import get_error, run_command
from tests.ledger.paying_lab import PayingLab, read_csv
from tests.ledger.run_log import check_credit_rules, create_restore


def release_credit(lab):
    for _ in range(3):
        lab.save_step()


def create_paid_lab(directory, monkeypatch, accounts, credits):
    lab = PayingLab(directory, monkeypatch, accounts, audit_rate=0.0)
    lab.save_step(*(lab.create_work(100 + index, [credit]) for index, credit in enumerate(credits)))
    return lab


def test_each_payout_covers_what_no_earlier_one_has_and_states_the_totals(lab):
    lab.hold_credit(103)
    assert lab.pay_budget("10") == dict.fromkeys("abcd", (2, "2.50"))
    assert lab.pay_budget("10") == {}
    lab.finish_run()
    assert lab.pay_budget("10") == dict.fromkeys("abc", (2, "3.33"))
    rows = [list(row.values())[:7] for row in read_csv(lab.payout_path)]
    assert rows[2:] == [["c", "2", "3.33", "USD", "4", "5.83", "3"], ["d", "0", "0.00", "USD", "2", "2.50", "3"]]
    assert not check_credit_rules(lab)


def test_credit_below_the_minimum_carries_over(tmp_path, monkeypatch):
    lab = create_paid_lab(tmp_path, monkeypatch, "ab", [9, 1])
    assert lab.pay_budget("10", "--minimum=1.01") == {"a": (9, "9.00")}
    lab.save_step(lab.create_work(100, [8]), lab.create_work(101, [1]))
    assert lab.pay_budget("10", "--minimum=1.01") == {"a": (8, "8.00"), "b": (2, "2.00")}


def test_account_of_a_trusted_invite_is_left_out(tmp_path, monkeypatch):
    lab = create_paid_lab(tmp_path, monkeypatch, ["lab", "ada", "ada"], [90, 1, 2])
    lab.append_entry(entries.InviteCreated(entries.InviteRecord(lab.state.nodes[100].invite_id, "lab", 9, True)))
    assert lab.pay_budget() == {"ada": (3, "100.00")}


def test_spellings_of_an_account_are_one_payee(tmp_path, monkeypatch):
    lab = create_paid_lab(tmp_path, monkeypatch, ["Ada", "ada", "bob", "LAB"], [2, 3, 5, 90])
    lab.append_entry(entries.InviteCreated(entries.InviteRecord(lab.state.nodes[100].invite_id, "lab", 9, True)))
    assert lab.pay_budget("10", "--minimum=4") == {"Ada": (5, "5.00"), "bob": (5, "5.00")}
    lab.save_step(lab.create_work(101, [1]))
    assert lab.pay_budget("10") == {"Ada": (1, "10.00")} and not check_credit_rules(lab)


@pytest.mark.parametrize(("currency", "expected"), [("jpy", "25"), ("KWD", "25.000"), ("EUR", "25.00")])
def test_amounts_have_the_minor_unit_of_their_currency(lab, currency, expected):
    lab.pay_budget()
    release_credit(lab)
    assert lab.pay_budget("100", "--currency", currency)["a"] == (2, expected)
    assert [(row["total_credit"], row["total_amount"]) for row in read_csv(lab.payout_path)] == [("4", expected)] * 4


@given(st.lists(st.integers(0, 10**13), max_size=9), st.integers(1, 10**15 - 1), st.integers(0, 10**4))
def test_amounts_are_proportional_and_add_up_to_at_most_the_budget(credits, budget, minimum):
    rows = divide_budget({str(index): credit for index, credit in enumerate(credits)}, {}, budget, minimum)
    amounts = [Decimal(format_amount(row.amount, 2)) for row in rows]
    assert sum(amounts) * 100 == sum(row.amount for row in rows) <= budget
    assert all(0 <= budget * row.credit - row.amount * sum(credits) < sum(credits) for row in rows)
    assert all(row.amount >= max(1, minimum) for row in rows)
    assert parse_amount(format_amount(budget, 3), 3, "budget") == budget


@pytest.mark.parametrize(
    ("options", "message"),
    [
        *((["--budget", text], "is not an amount") for text in ["1,000", "1e3", "0.001", "nan", "$5", "", "9" * 14]),
        (["--budget=-5"], "is not an amount"),
        (["--budget=0"], "must be positive"),
        (["--minimum=101"], "at least minimum"),
        (["--currency=dollar"], "ISO 4217"),
        (["--currency=XAU"], "ISO 4217"),
        (["--output=/absent/payout.csv"], "existing directory"),
        (["--output", __file__], "must be a new file"),
        (["--paid-through=99"], "not saved"),
        (["--last-payout=/absent.csv"], "/absent.csv"),
    ],
)
def test_invalid_option_is_refused_and_logs_nothing(lab, options, message):
    entry_count = lab.state.entry_count
    assert message in get_error(*lab.get_payout_command(), *options)
    assert lab.state.entry_count == entry_count


@pytest.mark.parametrize("entry_type", [entries.PayoutLogged, entries.PayoutWritten])
@pytest.mark.parametrize("hook_name", ["before_commit", "after_commit"])
def test_interrupted_command_that_is_repeated_writes_one_payout(lab, entry_type, hook_name):
    def fail_once(entry):
        if isinstance(entry, entry_type):
            setattr(lab, hook_name, lambda _: None)
            raise UnavailableError("the leader failed")

    setattr(lab, hook_name, fail_once)
    command = lab.get_payout_command()
    assert "the leader failed" in get_error(*command)
    if not lab.state.ledger.payouts.is_written:
        release_credit(lab)
        assert "--reprint 1" in get_error(*lab.get_payout_command())
    if (entry_type, hook_name) == (entries.PayoutWritten, "after_commit"):
        assert "must be a new file" in get_error(*command)
    else:
        run_command(*command)
    assert [(row["payout"], row["credit"]) for row in read_csv(command[-1])] == [("1", "2")] * 4
    release_credit(lab)
    assert lab.pay_budget() == dict.fromkeys("abcd", (2, "25.00"))
    run_command("ledger", "payout", "lab:1", "--reprint=1", "--output", path := lab.create_output_path())
    assert path.read_bytes() == command[-1].read_bytes() and not check_credit_rules(lab)
    assert "is not payout 2" in get_error("ledger", "payout", "lab:1", "--reprint=2", "--output", path)


@pytest.mark.parametrize("part_index", [0, 1])
def test_only_one_of_two_concurrent_commands_pays(lab, monkeypatch, part_index):
    def run_other_command(entry):
        if isinstance(entry, entries.PayoutLogged) and entry.part_index == part_index:
            lab.before_commit = lambda _: None
            assert len(lab.pay_budget()) == 4

    monkeypatch.setattr("swarmpipe.operations.payouts.MAX_ENTRY_BYTES", 50)
    lab.before_commit = run_other_command
    command = lab.get_payout_command()
    assert "has paid nothing" in get_error(*command)
    assert not command[-1].exists() and len(lab.state.ledger.payouts.items) == 1
    assert lab.pay_budget() == {} and not check_credit_rules(lab)


def test_payout_of_50_000_accounts_fits_the_entries(tmp_path, monkeypatch):
    lab = PayingLab(tmp_path, monkeypatch, [], is_imported=True)
    for start in range(100, 50_100, 5000):
        node_ids = range(start, start + 5000)
        nodes = [entries.NodeRecord(n, b"", f"volunteer-{n}@{'x' * 30}.example", b"", "", 0) for n in node_ids]
        lab.append_entry(entries.NodesAdmitted(nodes))
        lab.append_entry(entries.CreditImported([Transfer(n, "unearned", "final", n) for n in node_ids]))
    lab.append_entry(entries.ImportFinished([]))
    amounts = [Decimal(amount) for _, amount in lab.pay_budget("1000000", "--paid-through=none").values()]
    assert len(amounts) == 50_000 and 1_000_000 - 500 < sum(amounts) <= 1_000_000
    assert lab.pay_budget() == {}


@pytest.mark.parametrize(("paid_step", "expected_credit"), [("none", 10), (1, 7), (2, 5)])
def test_upgraded_run_pays_only_once_it_is_told_what_was_paid(tmp_path, monkeypatch, paid_step, expected_credit):
    lab = PayingLab(tmp_path, monkeypatch, "a", is_imported=True)
    for sequence, target, credit in [(1, "final", 3), (2, "final", 2), (3, "pending", 4), (4, "unverified", 1)]:
        reason = "restored" * (target == "unverified")
        lab.append_entry(entries.CreditImported([Transfer(100, "unearned", target, credit, 0, [sequence], reason)]))
        lab.save_step(lab.create_work(100, [credit]))
    escrow = entries.ImportedEscrow(100, [Lot(3, 4, 4)], [], [], 0, 0, 0, 4, -1, 0, unverified_credit=1)
    lab.append_entry(entries.EscrowsImported([escrow]))
    lab.append_entry(entries.ImportFinished([]))
    assert [(row["state"], row["void_reason"]) for row in lab.export_rows("--hops")][4::4] == [
        ("final", ""),
        ("pending", ""),
    ]
    assert lab.export_rows("--hops")[-1]["void_reason"] == "restored"
    assert lab.compensate() and not lab.compensate()
    release_credit(lab)
    assert "--paid-through STEP" in get_error(*lab.get_payout_command())
    assert lab.pay_budget("1", "--paid-through", paid_step) == {"a": (expected_credit, "1.00")}
    assert lab.pay_budget() == {} and not check_credit_rules(lab)


def save_in_spreadsheet(path):
    """A European spreadsheet reorders the rows, and writes semicolons, decimal commas and no trailing zeros."""
    rows, output = read_csv(path), io.StringIO()
    writer = csv.DictWriter(output, list(rows[0]), delimiter=";")
    writer.writeheader()
    writer.writerows(row | {"total_amount": f"{float(row['total_amount']):g}".replace(".", ",")} for row in rows[::-1])
    path.write_text(output.getvalue() + ";;;\r\n", "utf-8-sig", newline="")


@pytest.mark.parametrize("is_resaved", [False, True])
def test_restore_that_lost_a_payout_needs_its_file(tmp_path, monkeypatch, is_resaved):
    def create_lab(name):
        monkeypatch.setattr("time.time", lambda: 1e9)
        return create_paid_lab(tmp_path / name, monkeypatch, ["=1+1", "Zoë; 007"], [1, 1])

    lost_lab = create_lab("lost")
    lost_lab.save_step(lost_lab.create_work(100, [2]))
    assert lost_lab.pay_budget("10") == {"'=1+1": (3, "7.50"), "Zoë; 007": (1, "2.50")}
    if is_resaved:
        save_in_spreadsheet(lost_lab.payout_path)
    lab, path = create_lab("restored"), lost_lab.payout_path
    lab.append_entry(create_restore(is_complete=False))
    lab.save_step(lab.create_work(100, [3]), lab.create_work(101, [3]))
    assert "--last-payout FILE" in get_error(*lab.get_payout_command())
    (filtered_path := tmp_path / "filtered.csv").write_bytes(b"".join(path.read_bytes().splitlines(True)[:2]))
    assert "rows were changed" in get_error(*lab.get_payout_command("4", "--last-payout", filtered_path))
    assert lab.pay_budget("4", "--last-payout", path) == {"'=1+1": (1, "1.00"), "Zoë; 007": (3, "3.00")}
    assert [(row["payout"], row["total_amount"]) for row in read_csv(lab.payout_path)] == [("2", "8.50"), ("2", "5.50")]
    assert "give the last one" in get_error(*lab.get_payout_command("4", "--last-payout", path))
    assert lab.pay_budget() == {} and not check_credit_rules(lab)


@pytest.mark.parametrize("last_payout", ["earlier file", "none", "not asked for"])
def test_last_payout_that_a_later_file_beside_it_disproves_is_refused(tmp_path, monkeypatch, last_payout):
    monkeypatch.setattr("time.time", lambda: 1e9)
    lost_lab, paths = create_paid_lab(tmp_path / "lost", monkeypatch, "ab", [1, 1]), []
    for _ in range(2):
        lost_lab.pay_budget()
        paths.append(lost_lab.payout_path)
        lost_lab.save_step(lost_lab.create_work(100, [1]))
    lab = create_paid_lab(tmp_path / "restored", monkeypatch, "ab", [1, 1])
    lab.append_entry(create_restore(is_complete=last_payout == "not asked for"))
    output = f"--output={paths[0].with_name('next.csv')}"
    options = {"earlier file": [f"--last-payout={paths[0]}"], "none": ["--last-payout=none", output]}
    assert f"{paths[1]} is payout 2" in get_error(*lab.get_payout_command(), *options.get(last_payout, [output]))
    assert lab.pay_budget("4", "--last-payout", paths[1]) == {}


def test_unwritten_payout_does_not_count_as_paid_after_a_lossy_restore(lab):
    def fail_confirmation(entry):
        if isinstance(entry, entries.PayoutLogged):
            raise UnavailableError("the leader failed")

    lab.after_commit = fail_confirmation
    get_error(*lab.get_payout_command())
    lab.after_commit = lambda _: None
    lab.append_entry(create_restore(is_complete=False))
    assert "--reprint 1" in get_error(*lab.get_payout_command(), "--last-payout=none")


def test_last_step_as_paid_through_does_not_pay_the_settlement_unasked(lab):
    lab.save_work()
    for entry in (entries.PauseChanged(True), entries.FinishRequested(), entries.TrainingEnded()):
        lab.append_entry(entry)
    lab.append_entry(entries.RunFinished())
    option = f"--paid-through={lab.state.step}"
    assert f"--paid-through {lab.state.step + 1} if you have paid" in get_error(*lab.get_payout_command(), option)
    assert lab.pay_budget("100", option, "--yes")


def test_file_of_a_payout_without_rows_is_refused_with_its_remedy(lab):
    assert lab.pay_budget("100", "--minimum=100") == {}
    lab.append_entry(create_restore(is_complete=False))
    assert "or --last-payout none" in get_error(*lab.get_payout_command("100", "--last-payout", lab.payout_path))


@pytest.mark.parametrize(("is_complete", "options"), [(True, []), (False, ["--last-payout=none"])])
def test_restore_keeps_the_logged_payouts(lab, is_complete, options):
    lab.pay_budget()
    lab.append_entry(create_restore(is_complete))
    release_credit(lab)
    assert lab.pay_budget("100", *options) == dict.fromkeys("abcd", (2, "25.00"))


@pytest.mark.parametrize(("paid_step", "expected_credit"), [(5, 5), (6, 3), (99, 3)])
def test_period_that_only_a_lost_lab_has_paid_covers_the_credit_that_was_pending(lab, paid_step, expected_credit):
    lab.append_entry(create_restore(is_complete=False))
    lab.save_work(hop_count=3)
    release_credit(lab)
    assert lab.pay_budget("100", "--last-payout=none", f"--paid-through={paid_step}")["a"][0] == expected_credit


def test_trusted_invite_takes_no_pay_from_nodes_that_it_did_not_admit(tmp_path, monkeypatch):
    lab = create_paid_lab(tmp_path, monkeypatch, ["ada", "bob"], [1, 3])
    for name in ("ada", "bob"):
        lab.append_entry(entries.InviteCreated(entries.InviteRecord(name.encode(), name, 9, is_trusted=True)))
    lab.append_entry(entries.InviteRevoked(b"ada"))
    for invite_id in (b"ordinary", b"bob"):
        lab.append_entry(entries.InviteChanged(101, invite_id))
    assert lab.pay_budget() == {"ada": (1, "25.00"), "bob": (3, "75.00")}


def test_payout_names_the_credit_that_it_omits(tmp_path, monkeypatch):
    lab = create_paid_lab(tmp_path, monkeypatch, ["lab", "ada", "bob"], [90, 9, 1])
    lab.append_entry(entries.InviteCreated(entries.InviteRecord(lab.state.nodes[100].invite_id, "lab", 9, True)))
    _, *lines = run_command(*lab.get_payout_command("10", "--minimum=2")).splitlines()
    assert [line.split(":")[1] for line in lines] == [" 1 credits of 'bob'", " 90 credits of 'lab'"]
    assert "minimum" in lines[0] and "trusted invite" in lines[1]


def test_payout_in_another_currency_keeps_the_totals_of_the_first(tmp_path, monkeypatch):
    lab = create_paid_lab(tmp_path, monkeypatch, "ab", [1, 1])
    for currency in ("USD", "EUR", "USD"):
        lab.pay_budget("10", "--currency", currency)
        lab.save_step(lab.create_work(100, [1]))
    assert [row["total_amount"] for row in read_csv(lab.payout_path)] == ["15.00", "5.00"]


def test_repetition_of_a_complete_payout_says_that_it_is_logged(lab):
    run_command(*(command := lab.get_payout_command()))
    assert "is payout 1, which was logged earlier" in get_error(*command) and len(lab.state.ledger.payouts.items) == 1
