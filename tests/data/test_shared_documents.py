"""Datasets of a mix that share documents must hold out the same ones."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.data.mixture import create_mix
from swarmpipe.data.writer import select_split, write_dataset
from swarmpipe.operations.messages import CheckDataset
from swarmpipe.operations.service import OperatorService
from swarmpipe.operations.update import _resolve_mix
from swarmpipe.runtime.errors import UserError


def write_numbered_documents(location, fraction, indices):
    documents = [b"a common start, %d, and a common end\0" % index for index in indices]
    options = {"vocabulary_size": 256, "tokenizer_json": "{}", "shard_token_count": 1000}
    write_dataset(location, documents, heldout_fraction=fraction, **options)


def mix_datasets(directory, fractions, second_indices):
    locations = [directory / "first", directory / "second"]
    for location, fraction, indices in zip(locations, fractions, (range(4000), second_indices), strict=True):
        write_numbered_documents(location, fraction, indices)
    config = create_config({"model": "tiny", "stage_count": 2})
    return create_mix(Dataset.open(str(locations[0])), dict.fromkeys(map(str, locations), 1.0), config)


@pytest.mark.parametrize("fractions", [(0.04, 0.01), (0.01, 0.04)])
def test_shared_documents_with_different_heldout_fractions_are_refused(tmp_path, fractions):
    with pytest.raises(UserError, match="same --heldout-fraction"):
        mix_datasets(tmp_path, fractions, range(2000, 6000))


@pytest.mark.parametrize(("fractions", "start"), [((0.04, 0.04), 2000), ((0.04, 0.01), 4000)])
def test_equal_fractions_or_distinct_documents_are_accepted(tmp_path, fractions, start):
    assert len(mix_datasets(tmp_path, fractions, range(start, start + 4000))) == 2


def mix_byte_datasets(directory, documents, fractions):
    for (name, fraction), items in zip(fractions.items(), (documents, documents[::-1]), strict=True):
        write_dataset(directory / name, items, vocabulary_size=256, tokenizer_json=None, heldout_fraction=fraction)
    config = create_config({"model": "tiny", "stage_count": 2})
    return create_mix(
        Dataset.open(str(directory / "first")), {str(directory / name): 1.0 for name in fractions}, config
    )


def assert_report_documents_unused(directory, template):
    documents, fractions = [template % index for index in range(4000)], {"first": 0.04, "second": 0.01}
    try:
        mix_byte_datasets(directory, documents, fractions)
    except UserError as error:
        assert "same --heldout-fraction" in str(error)
        return
    content = b"".join(path.read_bytes() for path in (directory / "second").glob("*.tokens"))
    assert not any(item in content for item in documents if select_split(item, fractions["first"]) == "report")


def test_mix_without_a_tokenizer_does_not_train_on_the_report_lines_of_another_dataset(tmp_path):
    assert_report_documents_unused(tmp_path, b"document %d\n")


@pytest.mark.parametrize("template", [b"document %d\n", b"title\ndocument %d\n"])
def test_datasets_without_a_tokenizer_and_with_equal_fractions_are_accepted(tmp_path, template):
    documents = [template % index for index in range(4000)]
    assert len(mix_byte_datasets(tmp_path, documents, {"first": 0.04, "second": 0.04})) == 2


def write_overlapping_further_datasets(directory):
    """Return three locations. Only the second and third datasets share documents, and their fractions differ."""
    locations = [directory / name for name in ("first", "second", "third")]
    for location, fraction, start in zip(locations, (0.04, 0.04, 0.01), (0, 4000, 6000), strict=True):
        write_numbered_documents(location, fraction, range(start, start + 4000))
    return list(map(str, locations))


def test_documents_that_two_further_datasets_share_are_compared(tmp_path):
    locations, config = write_overlapping_further_datasets(tmp_path), create_config({"model": "tiny", "stage_count": 2})
    with pytest.raises(UserError, match=r"third shares documents with dataset .*second"):
        create_mix(Dataset.open(locations[0]), dict.fromkeys(locations, 1.0), config)


def create_service(first, records):
    state = SimpleNamespace(data_phases=[SimpleNamespace(datasets=records)])
    return SimpleNamespace(_coordinator=SimpleNamespace(mixture=SimpleNamespace(first=first), state=state))


def prepare_update(locations, order, is_replacement):
    """Return a coroutine that adds locations[2] to a mix of the other two."""
    first, config = Dataset.open(locations[0]), create_config({"model": "tiny", "stage_count": 2})
    service = create_service(first, create_mix(first, dict.fromkeys(locations[:2], 1.0), config))

    async def call_coordinator(contact, request, *arguments):
        assert request.location == locations[2] or not request.other_locations
        return OperatorService._check_dataset(service, request)

    contacts = [SimpleNamespace(host="127.0.0.1", port=1)]
    client = SimpleNamespace(endpoint=SimpleNamespace(call=call_coordinator), contacts=contacts)
    run_file = SimpleNamespace(dataset=locations[0], weights={locations[index]: 1.0 for index in order})
    settings = SimpleNamespace(config=config, datasets=create_mix(first, dict.fromkeys(locations[:2], 1.0), config))
    settings.datasets += [DatasetRecord(locations[2], b"replaced", 1.0)] * is_replacement
    return _resolve_mix(client, run_file, run_file, config, settings, False, print)


@pytest.mark.parametrize("is_replacement", [False, True])
@pytest.mark.parametrize("order", [(0, 1, 2), (0, 2, 1)])
def test_update_compares_only_a_new_dataset_with_each_other_one(tmp_path, order, is_replacement):
    with pytest.raises(UserError, match=r"third shares documents with dataset .*second"):
        asyncio.run(prepare_update(write_overlapping_further_datasets(tmp_path), order, is_replacement))


def test_update_refuses_a_new_dataset_while_an_active_one_is_unreadable(tmp_path):
    update = prepare_update(write_overlapping_further_datasets(tmp_path), (0, 1, 2), False)
    (tmp_path / "second").rename(tmp_path / "unmounted")
    with pytest.raises(UserError, match="second"):
        asyncio.run(update)


def test_active_dataset_can_move_while_the_first_one_is_unreadable(tmp_path):
    locations, config = write_overlapping_further_datasets(tmp_path), create_config({"model": "tiny", "stage_count": 2})
    records = create_mix(Dataset.open(locations[0]), dict.fromkeys(locations[:2], 1.0), config)
    service = create_service(Dataset.open(locations[0]), records)
    (tmp_path / "first").rename(tmp_path / "unmounted")
    location = str((tmp_path / "second").rename(tmp_path / "copy"))
    assert OperatorService._check_dataset(service, CheckDataset(location, config)).digest == records[1].digest
    assert "cannot read" in OperatorService._check_dataset(service, CheckDataset(locations[2], config)).rejection


def test_update_says_that_it_does_not_move_the_first_dataset(monkeypatch):
    monkeypatch.setattr("swarmpipe.operations.update._check_dataset", AsyncMock(return_value=b"digest"))
    config, lines = create_config({"model": "tiny", "stage_count": 2}), []
    lab, run_file = SimpleNamespace(dataset="/first"), SimpleNamespace(dataset="/copy", weights={"/copy": 1.0})
    settings = SimpleNamespace(config=config, datasets=[DatasetRecord("", b"digest", 1.0)])
    assert asyncio.run(_resolve_mix(None, lab, run_file, config, settings, False, lines.append)) == settings.datasets
    assert "--dataset /copy" in "".join(lines)
