"""The store has the evidence of a flag before the log has the flag, and any referee can send a stored flag."""

import asyncio
from unittest import mock

import pytest

from swarmpipe.operations.runs import locate_run
from swarmpipe.operations.saved_steps import download_evidence
from swarmpipe.referee import convictions, verdicts
from swarmpipe.referee.convictions import ConvictionStore
from swarmpipe.referee.stages import StageCopy
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.majority import MajorityStore
from swarmpipe.testbed.scenario import CheaterGroup
from swarmpipe.testbed.simulation.environment import replace_environment
from swarmpipe.verification.evidence import replay_evidence
from tests.testbed.copy_cases import flip_last_bit, start_copy_case
from tests.testbed.test_stored_steps import wipe_machines

CHEATERS = [CheaterGroup(strategy="random_update", stage=1)]


def write_evidence(directory, flag):
    (directory / "report.json").touch()  # The run has stopped.
    location = locate_run(str(directory))
    download_evidence(location, location.open_archive(), flag, path := directory / "evidence.bin")
    return path


def list_evidence_files(case):
    return list(case.world.coordinators[0].directory.glob("store/objects/evidence/*/*"))


@pytest.mark.parametrize("are_steps_old", [False, True])
def test_evidence_replays_offline_after_every_referee_is_wiped_and_other_steps_are_released(
    tmp_path, monkeypatch, are_steps_old
):
    cheaters = [CheaterGroup(strategy="random_update", stage=1, start_s=12.0)]
    with start_copy_case(tmp_path, 4, 1, cheaters, audit_rate=1.0, retained_steps=16) as case:
        with monkeypatch.context() as patch:
            if are_steps_old:
                patch.setattr("swarmpipe.config.run.RunConfig.retained_step_count", -4)
                patch.setattr("swarmpipe.coordinator.leader.release.propose_release", lambda *_: None)
            case.world.phase_actions["NodesFlagged committed"] = lambda _: case.remove_machines(case.world.referees)
            case.wait_for_flag(60.0)
        wipe_machines(case, case.world.referees)
        case.wait_for_steps(36)
        assert len(case.state.stages[0].segments) > 1
    (flag,) = case.state.flags.values()
    assert flag.weight_steps and len(list_evidence_files(case)) == 1 + are_steps_old
    path = write_evidence(tmp_path, flag)
    with replace_environment(case.world):  # It has the simulator's signatures.
        replay = replay_evidence(path)
    assert replay.is_confirmed and replay.evidence_id == flag.evidence_id
    assert list(replay.weights_roots) == [step for _, step in flag.weight_steps]


@pytest.mark.parametrize("referee_count", [1, 2])
def test_stored_verdict_becomes_a_flag_although_its_referee_and_its_subject_are_lost(
    tmp_path, monkeypatch, referee_count
):
    with start_copy_case(tmp_path, 4, referee_count, CHEATERS, audit_rate=1.0) as case:
        with monkeypatch.context() as patch:
            patch.setattr(ConvictionStore, "commit_flag", lambda *_: asyncio.sleep(1e6))
            case.wait_until(lambda: case.list_events("convicted"), lambda: "the verdict")
            (referee,) = [machine for machine in case.world.referees if machine.event_counts["convicted"]]
            case.remove_machines([referee, *(machine for machine in case.world.workers if machine.node.cheat)])
        monkeypatch.setattr(verdicts.VerdictService, "verify_assignment", lambda *_: asyncio.sleep(1e6))
        step = case.state.step
        if referee_count == 1:
            wipe_machines(case, [referee])
        case.wait_for_flag()
        assert case.state.ledger.get_balance(*case.list_cheater_ids()).flag_step == step


def test_damaged_verdict_stops_neither_a_starting_referee_nor_the_release(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        with monkeypatch.context() as patch:
            patch.setattr(ConvictionStore, "commit_flag", lambda *_: asyncio.sleep(1e6))
            case.wait_until(lambda: case.list_events("convicted"), lambda: "the verdict")
            case.remove_machines(case.world.referees)
        (path,) = case.world.coordinators[0].directory.glob("store/objects/verdicts/*")
        flip_last_bit(path)
        case.restart_machines(case.world.referees)
        case.wait_for_flag(60.0)
        case.wait_for_steps(10)
        assert not path.exists()


def test_saving_waits_while_evidence_is_being_stored(tmp_path, monkeypatch):
    put_evidence = convictions.put_evidence

    async def put_slowly(*arguments):
        await asyncio.sleep(100.0)
        return await put_evidence(*arguments)

    monkeypatch.setattr(convictions, "put_evidence", put_slowly)
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        case.wait_until(lambda: case.list_events("dispute_judged"), lambda: "the verdict")
        case.advance_time(1.0)
        step = case.state.step
        case.wait_for_flag(120.0)
        assert case.state.ledger.get_balance(*case.list_cheater_ids()).flag_step == step
        case.wait_for_steps(2)


def test_no_flag_is_logged_until_its_evidence_is_stored(tmp_path, monkeypatch):
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        with monkeypatch.context() as patch:
            patch.setattr(convictions, "put_evidence", mock.Mock(side_effect=UnavailableError("no space")))
            case.wait_until(lambda: case.list_events("evidence_write_failed"), lambda: "the failure")
            case.advance_time(25.0)
            assert not case.state.flags
        case.wait_for_flag(120.0)


def test_replay_on_other_weights_than_the_logs_convicts_nobody(tmp_path, monkeypatch):
    open_step = StageCopy.open_step

    async def open_damaged_step(stage, step):
        read_tile = await open_step(stage, step)
        return lambda tile: -read_tile(tile)

    monkeypatch.setattr(StageCopy, "open_step", open_damaged_step)
    cheaters = [CheaterGroup(strategy="false_accusation", stage=1)]
    with start_copy_case(tmp_path, 4, 1, cheaters, audit_rate=1.0, pause_on_divergence=False) as case:
        case.wait_until(lambda: case.list_events("evidence_write_failed"), lambda: "a failed replay")
        case.advance_time(10.0)
        assert set(case.state.flags) <= set(case.list_cheater_ids())
        assert "do not match the log" in case.list_events("evidence_write_failed")[0]["reason"]


def test_evidence_includes_the_weights_of_a_recent_step_that_the_store_lacks(tmp_path, monkeypatch):
    """A raised retained_steps makes a released step count as recent."""
    monkeypatch.setattr("swarmpipe.referee.stages.is_step_retained", lambda *_: False, raising=False)
    with start_copy_case(tmp_path, 4, 1, CHEATERS, audit_rate=1.0) as case:
        case.wait_for_flag(60.0)
    assert any("-weights" in path.parent.name for path in list_evidence_files(case))


def test_failing_request_for_an_old_update_blocks_neither_a_flag_nor_saves(tmp_path, monkeypatch):
    get_byte_count = MajorityStore.get_byte_count

    async def fail_for_old_update(store, key):
        if key.startswith("steps/001/0000000001/update"):
            raise UnavailableError("500 Internal Server Error")
        return await get_byte_count(store, key)

    cheaters = [CheaterGroup(strategy="random_update", stage=1, start_s=30.0)]
    with start_copy_case(tmp_path, 4, 1, cheaters, audit_rate=1.0, snapshot_steps=4, pause_on_divergence=False) as case:
        case.wait_for_steps(10)
        assert not case.list_events("dispute_judged")
        monkeypatch.setattr(MajorityStore, "get_byte_count", fail_for_old_update)
        case.wait_for_flag(90.0)
        case.wait_for_steps(2)
    assert any("-weights" in path.parent.name for path in list_evidence_files(case))
