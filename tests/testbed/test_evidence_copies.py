"""The evidence of a flag has two durable copies before the flag's commit, and a damaged one is replaced."""

import asyncio
from unittest import mock

import pytest
from swarmpipe.verification.evidence_directory import find_evidence_path, has_evidence

from swarmpipe.referee import verdicts
from swarmpipe.referee.process import Referee
from swarmpipe.referee.stages import StageCopy
from swarmpipe.runlog.entries import NodesFlagged
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.verification.evidence import replay_evidence
from tests.testbed.copy_cases import flip_last_bit, start_copy_case

CHEATERS = [CheaterGroup(strategy="random_update", stage=1)]


def get_path(machine, flag):
    return find_evidence_path(machine.directory, flag.node_id, flag)


@pytest.mark.parametrize("referee_count", [1, 2])
def test_evidence_survives_the_loss_of_one_disk_at_the_commit_of_its_flag(tmp_path, referee_count):
    with start_copy_case(tmp_path, 4, referee_count, CHEATERS, audit_rate=1.0) as case:
        world, holders = case.world, []

        def record_holders(entry, records):
            for flag in entry.flags if isinstance(entry, NodesFlagged) else ():
                holders.extend(
                    item for item in (*world.referees, *world.coordinators) if has_evidence(item.directory, flag)
                )

        case.oracle.listeners.append(record_holders)
        case.wait_for_flag()
        assert holders == [*world.referees, *world.coordinators][:2]
        (flag,), referee = case.state.flags.values(), holders[0]
        case.remove_machines([referee])
        referee.wipe_disk()
        case.restart_machines([referee])
        case.wait_until(lambda: has_evidence(referee.directory, flag), lambda: "the copy", 30.0)
        assert replay_evidence(get_path(referee, flag)).is_confirmed


def test_second_copy_of_evidence_is_replaced_after_its_loss(tmp_path):
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        case.wait_for_flag()
        (flag,), coordinators = case.state.flags.values(), case.world.coordinators
        get_path(coordinators[0], flag).unlink()
        case.wait_until(
            lambda: any(has_evidence(item.directory, flag) for item in coordinators), lambda: "a copy", 30.0
        )


def test_damaged_evidence_is_neither_copied_nor_kept(tmp_path):
    with start_copy_case(tmp_path, 4, 2, CHEATERS, audit_rate=1.0) as case:
        first, second = case.world.referees
        case.wait_for_flag()
        case.advance_time(3.0)
        (flag,) = case.state.flags.values()
        expected = get_path(second, flag).read_bytes()
        case.remove_machines([first])
        flip_last_bit(get_path(first, flag))
        case.restart_machines([first])
        case.wait_until(lambda: get_path(first, flag).read_bytes() == expected, lambda: "the repair", 30.0)


def test_replay_on_other_weights_than_the_logs_convicts_nobody(tmp_path, monkeypatch):
    open_step, verify_task, outcomes = StageCopy.open_step, verdicts.verify_task, []

    def open_damaged_step(stage, step):
        read_tile = open_step(stage, step)
        return lambda tile: -read_tile(tile)

    async def record_outcome(*arguments):
        outcomes.append((verdict := await verify_task(*arguments)).outcome)
        return verdict

    monkeypatch.setattr(StageCopy, "open_step", open_damaged_step)
    monkeypatch.setattr(verdicts, "verify_task", record_outcome)
    monkeypatch.setattr("swarmpipe.coordinator.audit.check_table.CheckTable._needs_referee", lambda *_: True)
    with start_copy_case(tmp_path, audit_rate=1.0) as case:
        case.wait_until(lambda: "failed" in outcomes, lambda: "a failed replay")
        case.advance_time(10.0)
        assert not case.state.flags and not case.list_events("convicted")


def test_blocked_evidence_delays_saves_only_until_the_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(verdicts.VerdictService, "_copy_evidence", lambda *_: asyncio.sleep(1e6))
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        case.wait_until(lambda: case.list_events("dispute_judged"), lambda: "the verdict")
        case.advance_time(1.0)
        step = case.state.step
        case.advance_time(50.0)
        assert case.state.step == step
        case.wait_until(lambda: case.state.step > step + 1, lambda: "further steps", 30.0)


def test_referee_reports_a_conviction_that_it_cannot_store(tmp_path, monkeypatch):
    statuses, create_status = [], Referee._create_status
    monkeypatch.setattr(Referee, "_create_status", lambda *a: statuses.append(status := create_status(*a)) or status)
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        with monkeypatch.context() as patch:
            patch.setattr(verdicts, "write_evidence", mock.Mock(side_effect=OSError("no space")))
            case.wait_until(lambda: statuses and "no space" in statuses[-1].evidence_error, lambda: "the report")
        case.wait_for_flag(120.0)
        case.wait_for_steps(1)
        assert statuses[-1].evidence_error == ""
