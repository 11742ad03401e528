"""Each sentence of `admin overturn` describes what the ledger does, before and after the finish."""

import csv

import pytest

from swarmpipe.runlog import entries
from tests.cli.commands import run_command
from tests.ledger.test_held_credit import get_columns


@pytest.mark.parametrize(
    ("is_finished", "expected_columns"),
    [(False, {"final": 2, "pending": 2, "void": 3}), (True, {"final": 4, "void": 3})],
)
def test_output_describes_the_returned_and_the_disputed_credit(lab, monkeypatch, is_finished, expected_columns):
    monkeypatch.setattr("swarmpipe.cli.admin.get_run_location", lambda _: lab.location)
    lab.save_step(lab.create_work(100, [3]))
    flag = entries.Flag(100, "forward mismatch", bytes(32), update_sequence=lab.sequences[100])
    lab.append_entry(entries.NodesFlagged([flag], 0.0))
    if is_finished:
        lab.finish_run()
    assert get_columns(lab, 100) == {"final": 2, "void": 5}

    assert run_command("admin", "overturn", "lab:1", 100).splitlines() == [
        "Node 100 is no longer flagged, and may rejoin.",
        "Its voided credit is pending again, or final if the run has finished.",
        "The credit of disputed updates stays void, and is in `swarmpipe ledger unverified`.",
    ]
    assert not lab.state.get_rejection(100) and not lab.state.get_account_rejection("a")
    assert get_columns(lab, 100) == expected_columns
    (row,) = csv.DictReader(run_command("ledger", "unverified", "lab:1").splitlines())
    assert (row["node_id"], row["compensable"]) == ("100", "3")
