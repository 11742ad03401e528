"""Made-up logs, with the exports of their release, cover the events that the stored runs lack."""

import contextlib
import json

import msgspec
import pytest

from swarmpipe.operations.upgrade import converter
from swarmpipe.operations.upgrade.balance import Balance
from swarmpipe.operations.upgrade.source_log import SourceLog
from swarmpipe.protocol.encoding import encode
from swarmpipe.runlog import entries
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.archive import Archive
from tests.cli.commands import run_command
from tests.compatibility.archives import assert_same_exports, convert_log, extract_archive, parse_rows, read_exports

LOGS = [("ae0f47b", index) for index in range(8)] + [("1903c3bc", index) for index in range(20)]
LOGS += [("upgraded", index) for index in range(10)]


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    return {commit: extract_archive(f"random-logs-{commit}", tmp_path_factory.mktemp(commit)) for commit in dict(LOGS)}


@pytest.mark.parametrize(("commit", "index"), LOGS)
def test_exports_are_unchanged_and_closed_periods_outlast_the_finish(stored, tmp_path, commit, index):
    exports = read_exports(directory := stored[commit] / f"log-{index}")
    state = convert_log(directory / "coordinator-0", tmp_path)
    assert_same_exports(tmp_path, exports)
    new_entries = [entries.CreditCompensated(list(state.nodes), True, "upgrade", 2e9)]
    new_entries += [] if state.phase == "finished" else [entries.TrainingEnded(), entries.RunFinished()]
    with contextlib.closing(Archive(tmp_path / "coordinator-0/archive.sqlite")) as archive:
        archive.append_entries(state.entry_count, list(map(encode, new_entries)))
    assert_same_exports(tmp_path, {key: text for key, text in exports.items() if "--to-step" in key})
    rows = parse_rows(run_command("ledger", "export", tmp_path))
    for row, earlier in zip(rows, parse_rows(exports[""]), strict=True):
        final, pending, void, compensation = (int(row[key]) for key in ("final", "pending", "void", "compensation"))
        earned = sum(int(earlier[key]) for key in ("final", "pending", "void"))
        assert pending == 0 and void == int(earlier["void"]) and earned - void <= final + compensation <= earned


@pytest.mark.parametrize("index", range(10))
def test_data_position_rate_invites_and_keys_are_unchanged(stored, tmp_path, index):
    state = convert_log((directory := stored["upgraded"] / f"log-{index}") / "coordinator-0", tmp_path)
    assert json.loads((directory / "state.json").read_text()) == {
        "next_step": state.next_step,
        "base_learning_rate": state.base_learning_rate,
        "min_version": state.min_version,
        "next_batch_id": state.batches.next_batch_id,
        "reissue_ids": state.batches.reissue_ids,
        "revoked_invites": sorted(invite_id.hex() for invite_id in state.revoked_invite_ids),
        "key_generations": sorted(map(list, state.key_generations.items())),
        "referee_ids": [contact.node_id for contact in state.added_referees],
        "flagged_ids": sorted(state.flags),
    }


def test_run_that_allowed_inexact_work_continues_in_bf16(stored, tmp_path, monkeypatch):
    directory, iterate_entries = stored["upgraded"] / "log-0", SourceLog.iterate_entries
    expected, changed_types = convert_log(directory / "coordinator-0", tmp_path / "exact"), set()

    def iterate_inexact_entries(source):
        for fields in map(msgspec.msgpack.decode, iterate_entries(source)):
            if key := {"RunCreated": "config", "SettingsChanged": "values"}.get(fields["type"]):
                fields[key] |= {"arithmetic": "inexact", "inexact_accounts": ["*"]}
                changed_types.add(fields["type"])
            yield encode(fields)

    monkeypatch.setattr(SourceLog, "iterate_entries", iterate_inexact_entries)
    actual = convert_log(directory / "coordinator-0", tmp_path / "inexact")
    assert len(changed_types) == 2 and actual.config == expected.config.replace_values(arithmetic="bf16")
    assert_same_exports(tmp_path / "inexact", read_exports(directory))


def test_transfers_are_split_at_the_size_limit_of_an_entry(stored, tmp_path, monkeypatch):
    directory = stored["1903c3bc"] / "log-0"
    entry_count = convert_log(directory / "coordinator-0", tmp_path / "whole").entry_count
    monkeypatch.setattr(converter, "MAX_PART_BYTES", 50)
    assert convert_log(directory / "coordinator-0", tmp_path / "split").entry_count > entry_count
    assert_same_exports(tmp_path / "split", read_exports(directory))


def test_transfers_that_miss_the_earlier_balance_fail_the_verification(stored, tmp_path, monkeypatch):
    state_transfer = Balance._state_transfer
    monkeypatch.setattr(Balance, "_state_transfer", lambda self, lots, *states: state_transfer(self, lots[:1], *states))
    with pytest.raises(UserError, match="would have the totals"):
        convert_log(stored["1903c3bc"] / "log-0/coordinator-0", tmp_path)
