"""`admin update` is not refused for a source model or a dataset that it does not change."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.config.lab import LabSettings
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.operations.messages import DatasetCheck, RunSettings
from swarmpipe.operations.run_file import parse_run_file
from swarmpipe.operations.update import update_run
from swarmpipe.runtime.errors import UserError

CONFIG = create_config({"model": "tiny", "stage_count": 2})
COORDINATOR, REFEREE = SimpleNamespace(host="127.0.0.1", port=7000), SimpleNamespace(host="127.0.0.1", port=7010)
LAB = SimpleNamespace(dataset="/first", coordinators=[COORDINATOR], relays=[], store="")
RECORDS = [DatasetRecord("", b"first", 1.0), DatasetRecord("/second", b"second", 1.0), DatasetRecord("/off", b"off", 0)]


def run_update(tmp_path, values, weights, reply=None):
    """Return the committed entry and the output. By default, the coordinator rejects every dataset."""
    entries, lines = [], []

    async def query_settings(_, reply_type):
        if reply_type is LabSettings:
            return LabSettings()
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


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"total_steps": 100, "decay_start_step": 140}, "decay_start_step=140 must be below total_steps=100"),
        ({"total_steps": "105"}, "total_steps"),
        ({"decay_start_step": -1}, "decay_start_step"),
    ],
)
def test_invalid_schedule_is_refused(tmp_path, values, message):
    with pytest.raises(UserError, match=message):
        run_update(tmp_path, values, {})
