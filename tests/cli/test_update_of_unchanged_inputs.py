"""`admin update` is not refused for a source model or a dataset that it does not change."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.operations.messages import DatasetCheck, RunSettings
from swarmpipe.operations.run_file import parse_run_file
from swarmpipe.operations.update import update_run
from swarmpipe.runlog.entries import LOG_FORMAT_VERSION, RunCreated, RunRestored
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UserError

CONFIG = create_config({"model": "tiny", "stage_count": 2})
COORDINATOR, REFEREE = SimpleNamespace(host="127.0.0.1", port=7000), SimpleNamespace(host="127.0.0.1", port=7010)
LAB = SimpleNamespace(dataset="/first", coordinators=[COORDINATOR], relays=[])
RECORDS = [DatasetRecord("", b"first", 1.0), DatasetRecord("/second", b"second", 1.0), DatasetRecord("/off", b"off", 0)]


def run_update(tmp_path, values, weights, reply=None, state=None):
    """Return the committed entry and the output. By default, the coordinator rejects every dataset."""
    entries, lines = [], []

    async def query_settings(*_):
        if state:
            return RunSettings(
                state.config, state.base_learning_rate, RECORDS, [REFEREE], state.file_steps, state.skipped_ranges
            )
        return RunSettings(CONFIG, CONFIG.optimizer.learning_rate, RECORDS, [REFEREE])

    async def check_dataset(_, request, *__):
        return reply(request.location) if reply else DatasetCheck(rejection="cannot read heldout")

    async def commit_entry(entry, _):
        entries.append(entry)

    endpoint = SimpleNamespace(call=check_dataset)
    client = SimpleNamespace(query=query_settings, commit_entry=commit_entry, endpoint=endpoint, contacts=[COORDINATOR])
    document = {
        "lab": {"dataset": "/first", "coordinators": ["127.0.0.1:7000"], "referee": "127.0.0.1:7010"},
        "run": {"model": "tiny", **values},
        "datasets": [{"location": key, "weight": weight} for key, weight in ({"/second": 1.0} | weights).items()],
    }
    run_file = parse_run_file(document, tmp_path / "run.toml", CONFIG, is_update=True)
    asyncio.run(update_run(client, LAB, run_file, True, lambda _: 0, lines.append))
    (entry,) = entries
    return entry, "\n".join(lines)


def test_source_model_is_not_opened_and_failing_datasets_are_reported(tmp_path):
    entry, output = run_update(tmp_path, {"initial_weights": "./deleted", "total_steps": 2000}, {})
    assert (entry.values, entry.datasets) == ({"total_steps": 2000}, [])
    assert "/first stays" in output and "/second stays" in output and "cannot read heldout" in output


def test_only_an_edited_total_steps_is_a_step_number_after_a_restore(tmp_path):
    state = RunState.create(RunCreated(LOG_FORMAT_VERSION, CONFIG, 1, b"first"))
    state.restored_step = 10  # the next step

    def update_total_steps(total_steps):
        entry, output = run_update(tmp_path, {"total_steps": total_steps}, {"/first": 2}, state=state)
        state.apply_entry(entry)
        return output

    update_total_steps(100)
    state.apply_entry(RunRestored(50, True))
    assert "total_steps stays 140" in update_total_steps(100)
    assert "total_steps: 140 -> 55" in update_total_steps(55)
    assert "total_steps" not in update_total_steps(55)
    for state.restored_step in (55, 56):
        assert state.has_last_step == (state.next_step > 55)


def test_failing_first_dataset_can_get_weight_0(tmp_path):
    entry, _ = run_update(tmp_path, {}, {"/first": 0})
    assert [(record.digest, record.weight) for record in entry.datasets] == [(b"first", 0), (b"second", 1), (b"off", 0)]


@pytest.mark.parametrize(
    ("values", "weights"),
    [({}, {"/new": 1}), ({}, {"/off": 1}), ({"sequence_length": 32}, {}), ({"microbatch_size": 3}, {"/first": 0})],
)
def test_new_use_of_a_failing_dataset_is_refused(tmp_path, values, weights):
    with pytest.raises(UserError, match="cannot read heldout"):
        run_update(tmp_path, values, weights)


def test_dataset_that_was_replaced_at_its_location_is_added(tmp_path):
    entry, _ = run_update(tmp_path, {}, {}, lambda location: DatasetCheck(b"replaced" if location else b"first"))
    assert [record.digest for record in entry.datasets if record.weight] == [b"first", b"replaced"]


def test_decay_can_start_before_the_last_step_that_a_restore_has_moved(tmp_path):
    state = RunState.create(RunCreated(LOG_FORMAT_VERSION, CONFIG, 1, b"first"))
    state.apply_entry(run_update(tmp_path, {"total_steps": 100}, {"/first": 2}, state=state)[0])
    state.apply_entry(RunRestored(40, True))
    entry, _ = run_update(tmp_path, {"total_steps": 100, "decay_start_step": 110}, {"/first": 2}, state=state)
    assert entry.values == {"decay_start_step": 70}


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"total_steps": 100, "decay_start_step": 140}, "decay_start_step=140 must be below total_steps=140"),
        ({"total_steps": 105, "decay_start_step": 90}, "decay_start_step=130 must be below total_steps=105"),
        ({"total_steps": "105"}, "total_steps"),
        ({"decay_start_step": -1}, "decay_start_step"),
    ],
)
def test_invalid_schedule_after_a_restore_is_refused_with_its_step_numbers(tmp_path, values, message):
    state = RunState.create(RunCreated(LOG_FORMAT_VERSION, CONFIG, 1, b"first"))
    state.apply_entry(run_update(tmp_path, {"total_steps": 100, "decay_start_step": 90}, {}, state=state)[0])
    state.apply_entry(RunRestored(40, True))
    with pytest.raises(UserError, match=message):
        run_update(tmp_path, values, {}, state=state)
