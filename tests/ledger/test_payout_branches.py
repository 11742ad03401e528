"""Labs that continue copies of one log pay no credit twice, although none has the others' payouts."""

import errno
import os
import random
import re
import shutil
from collections import Counter
from pathlib import Path

import pytest

from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import iterate_entries
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.files import LOCK_FILE_NAME
from tests.cli.commands import capture_command, get_error, run_command
from tests.ledger.paying_lab import PayingLab, read_csv
from tests.ledger.run_log import check_credit_rules


class Branches:
    """Each lab writes its payouts to a directory of its own."""

    def __init__(self, directory, monkeypatch):
        self.directory, self.monkeypatch, self.labs = directory, monkeypatch, []
        monkeypatch.setattr("time.time", lambda: 1e9)  # The time of step 0 identifies the run.
        self.first = self.create_lab()
        self.first.save_step(*(self.first.create_work(node_id, [1]) for node_id in (100, 101)))

    def create_lab(self):
        self.labs.append(PayingLab(self.directory / f"lab-{len(self.labs)}", self.monkeypatch, "ab", audit_rate=0.0))
        return self.labs[-1]

    def copy_lab(self, source):
        lab = self.create_lab()
        for entry, records in iterate_entries(source.archive, lab.state.entry_count):
            lab.archive.put_blobs(list(map(encode, records)))
            lab.append_entry(entry, records)
        lab.sequences = dict(source.sequences)
        return lab

    def restore_lab(self, source, is_complete):
        lab = self.copy_lab(source)
        lab.append_entry(entries.RunRestored(1, b"", is_complete, separates_holds=True, requires_last_payout=True))
        return lab

    def select_lab(self, lab):
        self.monkeypatch.setattr("swarmpipe.cli.ledger.get_run_location", lambda _: lab.location)
        return lab

    def replace_machine(self):
        self.monkeypatch.setenv("XDG_STATE_HOME", str(self.directory / f"state-{len(self.labs)}"))


@pytest.fixture
def branches(tmp_path, monkeypatch):
    return Branches(tmp_path, monkeypatch)


def interrupt_payout(lab, hook_name, entry_type):
    def fail_commit(entry):
        if isinstance(entry, entry_type):
            raise UnavailableError("the leader failed")

    setattr(lab, hook_name, fail_commit)


def get_named_file(error):
    return (match := re.search(r"(\S+) is payout \d+ of this run", error)) and Path(match[1])


def test_last_payout_none_pays_nothing_twice(branches):
    lab = branches.restore_lab(branches.first, is_complete=False)
    assert len(branches.select_lab(branches.first).pay_budget()) == 2
    data = branches.first.payout_path.read_bytes()
    branches.first.payout_path.unlink()
    path = get_named_file(get_error(*branches.select_lab(lab).get_payout_command("100", "--last-payout=none")))
    assert path.read_bytes() == data and not lab.state.ledger.payouts.items
    assert lab.pay_budget("100", "--last-payout", path) == {}


def test_lab_that_returns_does_not_repeat_the_payout_of_its_successor(branches):
    assert branches.restore_lab(branches.first, is_complete=False).pay_budget("100", "--last-payout=none")
    assert get_named_file(get_error(*branches.select_lab(branches.first).get_payout_command()))


def test_lossless_restore_on_another_machine_needs_the_last_payout(branches):
    (other := branches.restore_lab(branches.first, is_complete=False)).pay_budget("100", "--last-payout=none")
    branches.replace_machine()
    lab = branches.restore_lab(branches.first, is_complete=True)
    assert "--last-payout FILE" in get_error(*lab.get_payout_command())
    assert lab.pay_budget("100", "--last-payout", other.payout_path) == {}


def test_payout_that_was_never_paid_stops_no_other_once_its_copy_is_deleted(branches):
    branches.restore_lab(branches.first, is_complete=False).pay_budget("100", "--last-payout=none")
    get_named_file(get_error(*branches.select_lab(branches.first).get_payout_command())).unlink()
    assert len(branches.first.pay_budget()) == 2


def test_refusal_dates_the_copy_and_explains_a_rehearsal_before_it_advises_last_payout(branches):
    branches.restore_lab(branches.first, is_complete=False).pay_budget("100", "--last-payout=none")
    command = branches.select_lab(branches.first).get_payout_command()
    os.utime(get_named_file(get_error(*command)), (1.5e9, 1.5e9))
    explanation, option, _ = get_error(*command).partition("--last-payout")
    assert option and all(text in explanation for text in ("2017-07-14 02:40 UTC", "payment records", "rehearsal"))


def test_payouts_of_two_labs_with_one_number_are_both_deducted(branches):
    paths = []
    for node_id in (100, 101):
        lab = branches.copy_lab(branches.first)
        branches.replace_machine()
        lab.save_step(lab.create_work(node_id, [2]))
        lab.pay_budget()
        paths.append(f"--last-payout={lab.payout_path}")
    lab.save_step(lab.create_work(100, [3]))
    assert lab.pay_budget("100", *paths) == {"a": (1, "100.00")} and not check_credit_rules(lab)


def test_interrupted_payout_that_another_lab_has_replaced_is_not_written_and_costs_no_credit(branches):
    first, other = branches.first, branches.restore_lab(branches.first, is_complete=False)
    first.save_step(first.create_work(100, [2]))
    interrupt_payout(branches.select_lab(first), "after_commit", entries.PayoutLogged)
    get_error(*(command := first.get_payout_command()))
    first.after_commit = lambda _: None
    branches.select_lab(other).pay_budget("100", "--last-payout=none")
    branches.select_lab(first)
    assert get_named_file(get_error(*command)) and not command[-1].exists()
    assert first.pay_budget("100", "--last-payout", other.payout_path) == {"a": (2, "100.00")}
    assert get_named_file(get_error("ledger", "payout", "lab:1", "--reprint=1", "--output", command[-1]))
    assert not check_credit_rules(first)


def test_only_one_of_two_labs_that_pay_at_once_writes_a_file(branches):
    def pay_from_other_lab(_):
        branches.first.before_commit = lambda _: None
        assert branches.restore_lab(branches.first, is_complete=False).pay_budget("7", "--last-payout=none")

    branches.first.before_commit = pay_from_other_lab
    assert get_named_file(get_error(*(command := branches.first.get_payout_command()))) and not command[-1].exists()


def test_unusable_state_directory_is_refused_before_the_payout_is_logged(branches, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", __file__)
    assert "XDG_STATE_HOME" in get_error(*branches.first.get_payout_command())
    assert not branches.first.state.ledger.payouts.items


@pytest.mark.parametrize("fault", ["directory", "lock file"])
def test_unwritable_directory_of_the_copies_is_refused_before_the_payout_is_logged(branches, fault):
    branches.first.pay_budget()
    (directory,) = Path(os.environ["XDG_STATE_HOME"]).glob("swarmpipe/payouts/*")
    shutil.rmtree(directory)
    if fault == "directory":
        directory.symlink_to("/proc/self")  # Root would ignore a file mode.
    else:
        (directory / LOCK_FILE_NAME).mkdir(parents=True)
    assert "XDG_STATE_HOME" in get_error(*branches.first.get_payout_command())
    assert len(branches.first.state.ledger.payouts.items) == 1


def test_inaccessible_directory_of_another_operator_stops_no_payout(branches, monkeypatch, tmp_path):
    def deny_access(function):
        def call_function(path, *arguments, **options):
            if "other-home" in str(path):
                raise PermissionError(errno.EACCES, "Permission denied")
            return function(path, *arguments, **options)

        return call_function

    (directory := tmp_path / "other-home/payouts").mkdir(parents=True)
    run_command(*branches.first.get_payout_command(path=directory / "first.csv"))
    branches.first.save_step(branches.first.create_work(100, [2]))
    with monkeypatch.context() as patch:
        for name in ("stat", "scandir", "listdir"):
            patch.setattr(os, name, deny_access(getattr(os, name)))
        assert branches.first.pay_budget() == {"a": (2, "100.00")}


def test_interrupted_payout_whose_file_is_given_can_be_reprinted_after_later_ones(branches):
    interrupt_payout(lab := branches.first, "before_commit", entries.PayoutWritten)
    get_error(*(command := lab.get_payout_command()))
    lab.before_commit = lambda _: None
    lab.save_step(lab.create_work(100, [2]))
    assert lab.pay_budget("100", "--last-payout", command[-1]) == {"a": (2, "100.00")}
    run_command("ledger", "payout", "lab:1", "--reprint=1", "--output", path := lab.create_output_path())
    assert path.read_bytes() == command[-1].read_bytes() and not check_credit_rules(lab)


def test_lossless_restore_of_an_upgraded_run_covers_the_paid_steps(tmp_path, monkeypatch):
    lab = PayingLab(tmp_path, monkeypatch, "ab", audit_rate=0.0)
    for _ in range(3):
        lab.save_step(lab.create_work(100, [1]))
    lab.append_entry(entries.RunRestored(1, b"", is_complete=True, requires_last_payout=True))
    assert lab.pay_budget("100", "--last-payout=none", "--paid-through=2") == {"a": (1, "100.00")}


@pytest.mark.parametrize("has_one_machine", [True, False])
@pytest.mark.parametrize("seed", range(6))
def test_random_restores_interruptions_and_payouts_pay_each_credit_once(branches, seed, has_one_machine):
    """With one machine, every lab pays, and the operator answers `none` unless the refusal names a file.

    Otherwise each restore replaces the machine, only the latest lab pays, and the operator gives the last file.
    """
    generator, paid, last_path, lab = random.Random(seed), Counter(), "none", branches.first

    def make_payout(options, is_interrupted):
        nonlocal last_path
        if is_interrupted:
            entry_type = generator.choice([entries.PayoutLogged, entries.PayoutWritten])
            interrupt_payout(lab, generator.choice(["before_commit", "after_commit"]), entry_type)
        error = capture_command(*(command := ["ledger", "payout", "lab:1", *options]))[2]
        lab.before_commit = lab.after_commit = lambda _: None
        rows = read_csv(command[-1]) if command[-1].exists() else []
        if rows and (last_path == "none" or command[-1].read_bytes() not in paid_files):
            for row in rows:
                assert int(row["total_credit"]) - int(row["credit"]) == paid[row["account"]]
                paid[row["account"]] += int(row["credit"])
            paid_files.add((last_path := command[-1]).read_bytes())
        return error

    def pay_credit(is_interrupted):
        options = []
        for _ in range(5):
            error = make_payout(lab.get_payout_command("100", *options)[3:], is_interrupted)
            if not error or "the leader failed" in error:
                return
            if match := re.search(r"--reprint (\d+)", error):
                error = make_payout([f"--reprint={match[1]}", "--output", lab.create_output_path()], False)
                options = ["--last-payout", get_named_file(error) or last_path]
            else:
                options = ["--last-payout", get_named_file(error) or ("none" if has_one_machine else last_path)]
        pytest.fail(error)

    paid_files = set()
    for _ in range(40):
        action = generator.choices(["work", "copy", "restore", "return", "pay"], [4, 1, 2, 2 * has_one_machine, 4])[0]
        if action == "work":
            lab.save_step(lab.create_work(generator.choice([100, 101]), [generator.randint(1, 3)]))
        elif action == "copy":
            branches.copy_lab(lab)
        elif action == "restore":
            lab = branches.restore_lab(generator.choice(branches.labs), is_complete=generator.random() < 0.5)
            if not has_one_machine:
                branches.replace_machine()
        elif action == "return":
            lab = generator.choice(branches.labs)
        branches.select_lab(lab)
        if action == "pay":
            pay_credit(is_interrupted=generator.random() < 0.4)
    pay_credit(is_interrupted=False)
    assert all(paid[row["account"]] >= row["final"] for row in lab.export_rows()) and not check_credit_rules(lab)
