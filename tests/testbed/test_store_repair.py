"""Any copy that matches the log repairs the store. The oracle checks the store at every commit."""

import asyncio
import errno

import pytest

from swarmpipe.coordinator.leader import retention_service
from swarmpipe.replication.stored_steps import StepFile
from swarmpipe.runlog.entries import PauseChanged, RollbackRequested, SettingsChanged
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.store.base import extract_data
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.majority import MajorityStore
from swarmpipe.testbed.simulation.nodes import operate_run
from tests.testbed.copy_cases import flip_last_bit, start_copy_case
from tests.testbed.test_stored_steps import wipe_machines

NO_AUDITS = {"audit_rate": 0.0, "probation_audit_rate": 0.0}


def record_instances(monkeypatch, cls):
    instances, initialize = [], cls.__init__
    monkeypatch.setattr(cls, "__init__", lambda *args: initialize(*args) or instances.append(args[0]))
    return instances


@pytest.fixture
def directories(monkeypatch):
    """The ObjectDirectory of each coordinator that has started."""
    return record_instances(monkeypatch, ObjectDirectory)


@pytest.fixture
def no_best_steps(monkeypatch):
    """An early best step would keep the steps before it, which a test that counts steps cannot predict."""
    monkeypatch.setattr("swarmpipe.replication.retention.list_best_recent_losses", lambda _: [])
    monkeypatch.setattr("swarmpipe.replication.retention.find_lowest_loss", lambda *_: None)


def pause_after_step_10(case):
    """Return the key of the latest snapshot of stage 0, and that of the update after it."""
    case.wait_until(lambda: case.state.step >= 10, lambda: "step 10")
    case.pause_run()
    history = {summary.step: summary for summary in case.state.stages[0].history}
    assert 9 < case.state.step < 16
    files = {"snapshot": StepFile.for_snapshot(0, history[8]), "update": StepFile.for_update(0, history[9])}
    return {kind: f"{file.name}/000000" for kind, file in files.items()}


def is_intact(directory, key):
    path = directory.get_object_path(key)
    return path.exists() and extract_data(key, path.read_bytes()) is not None


def count_stored_steps(directory):
    return len({key.split("/")[2] for key in directory.list_keys("steps/000/", "")})


@pytest.mark.parametrize("kind", ["update", "snapshot"])
def test_lost_file_is_put_back_before_the_next_step_is_saved(tmp_path, directories, kind):
    with start_copy_case(tmp_path, snapshot_steps=8) as case:
        key = pause_after_step_10(case)[kind]
        directories[0].write_object(key, 2, b"")
        case.operate_run(PauseChanged(False))
        case.wait_for_steps(1)
        assert is_intact(directories[0], key)
        case.wait_for_steps(16)


@pytest.mark.parametrize("kind", ["update", "snapshot"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_workers_repair_the_store_if_no_referee_has_a_cache(tmp_path, directories, kind, is_deleted):
    with start_copy_case(tmp_path, snapshot_steps=8) as case:
        key = pause_after_step_10(case)[kind]
        case.remove_machines(case.world.referees)
        directories[0].write_object(key, 2, b"") if is_deleted else flip_last_bit(directories[0].get_object_path(key))
        wipe_machines(case, case.world.referees)
        case.wait_until(lambda: is_intact(directories[0], key), lambda: "the repair", 90.0)
        case.operate_run(PauseChanged(False))
        case.wait_for_steps(3)


@pytest.mark.parametrize("prefix", ["steps/000/0000000005/update", "steps/000/0000000004/snapshot"])
def test_file_whose_requests_fail_is_put_again_and_stops_no_save(tmp_path, monkeypatch, prefix):
    get_byte_count, put, put_keys = MajorityStore.get_byte_count, MajorityStore.put, []

    async def fail_until_second_put(store, key):
        if key.startswith(prefix) and put_keys.count(key) < 2:
            raise UnavailableError("500 Internal Server Error")
        return await get_byte_count(store, key)

    monkeypatch.setattr(MajorityStore, "get_byte_count", fail_until_second_put)
    monkeypatch.setattr(MajorityStore, "put", lambda store, key, data: put_keys.append(key) or put(store, key, data))
    with start_copy_case(tmp_path, snapshot_steps=4, **NO_AUDITS) as case:
        case.wait_until(lambda: case.state.step >= 13, lambda: "step 13")
        assert case.list_events("file_repaired")


def test_damaged_snapshot_that_no_cache_has_is_rebuilt_from_the_updates(tmp_path, directories):
    with start_copy_case(tmp_path, **NO_AUDITS) as case:
        case.wait_for_steps(36)
        case.pause_run()
        (key,) = [key for key in directories[0].list_keys("steps/000/0000000016/", "") if "snapshot" in key]
        flip_last_bit(directories[0].get_object_path(key))
        directories[0].read_object(key, 1 << 30)  # like the scrub
        case.wait_until(lambda: is_intact(directories[0], key), lambda: "the repair", 30.0)


def test_no_step_is_saved_while_no_copy_can_repair_the_store(tmp_path, directories):
    with start_copy_case(tmp_path, snapshot_steps=8) as case:
        key = pause_after_step_10(case)["update"]
        step, holders = case.state.step, case.list_workers(0)
        case.remove_machines([*case.world.referees, *holders])
        directories[0].write_object(key, 2, b"")
        wipe_machines(case, case.world.referees)
        case.operate_run(PauseChanged(False))
        case.advance_time(20.0)
        assert case.state.step == step and case.list_events("repair_failed")
        case.restart_machines(holders)
        case.wait_until(lambda: case.state.step > step + 2, lambda: "further steps", 120.0)


@pytest.mark.usefixtures("no_best_steps")
def test_failing_release_is_reported_and_repeated_without_a_further_step(tmp_path, directories, monkeypatch):
    async def refuse_deletion(store, key):
        raise UnavailableError("AccessDenied")

    services = record_instances(monkeypatch, retention_service.RetentionService)
    monkeypatch.setattr(retention_service, "MAX_RETRY_DELAY_S", 10.0)
    with start_copy_case(tmp_path, retained_steps=16, **NO_AUDITS) as case:
        with monkeypatch.context() as patch:
            patch.setattr(MajorityStore, "delete", refuse_deletion)
            case.wait_for_steps(40)
            case.pause_run()
            case.wait_until(lambda: services[0].fault == "AccessDenied", lambda: "the fault", 60.0)
            case.advance_time(retention_service.MAX_RETRY_DELAY_S + 10)
            entry_count = case.oracle.entry_counts["ObjectsReleased"]
            case.advance_time(retention_service.MAX_RETRY_DELAY_S + 10)
            assert (
                case.oracle.entry_counts["ObjectsReleased"] == entry_count and count_stored_steps(directories[0]) > 40
            )
        case.wait_until(lambda: not services[0].fault, lambda: "a release", 20.0)
        assert count_stored_steps(directories[0]) < 36


@pytest.mark.usefixtures("no_best_steps")
def test_full_store_frees_itself_once_fewer_steps_are_retained(tmp_path, directories, monkeypatch):
    write_file = ObjectDirectory._write_file

    def write_unless_full(directory, path, chunks):
        if "steps" in path.relative_to(directory.path).parts and count_stored_steps(directory) > 42:
            raise OSError(errno.ENOSPC, "No space left on device")
        write_file(directory, path, chunks)

    monkeypatch.setattr(ObjectDirectory, "_write_file", write_unless_full)
    with start_copy_case(tmp_path, retained_steps=64, pause_on_divergence=False, **NO_AUDITS) as case:
        case.wait_for_steps(41)
        case.advance_time(90.0)
        assert case.state.step <= 42
        case.operate_run(SettingsChanged({"retained_steps": 16}))
        case.wait_until(lambda: case.state.step > 48, lambda: "further steps", 60.0)


def test_repetitions_of_a_slow_rollback_share_one_scan_of_the_store(tmp_path, monkeypatch):
    list_stored_steps, scanned_indices = retention_service.list_stored_steps, []

    async def list_slowly(store, archive, stage_index, *steps):
        scanned_indices.append(stage_index)
        await asyncio.sleep(15.0)
        return await list_stored_steps(store, archive, stage_index, *steps)

    monkeypatch.setattr(retention_service, "list_stored_steps", list_slowly)
    with start_copy_case(tmp_path) as case:
        case.wait_for_steps(6)
        task = case.world.scheduler.environment.create_task(operate_run(case.world, RollbackRequested(3)))
        case.wait_until(task.done, lambda: "the command", 60.0)
        assert not task.result() and sorted(scanned_indices) == [0, 1]
