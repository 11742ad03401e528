"""The datasets of a mix have one held-out fraction, so a document that they share has one split."""

import asyncio
from types import SimpleNamespace

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import RULES_NAME
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.mixture import Mixture, create_mix
from swarmpipe.data.writer import select_split, write_dataset
from swarmpipe.operations.service import OperatorService
from swarmpipe.operations.update import _resolve_mix
from swarmpipe.runtime.errors import UserError

CONFIG = create_config({"model": "tiny", "stage_count": 2})
KINDS = {
    "tokens": (b"a common start, %d, and a common end\0", "{}"),
    "lines": (b"document number %d\n", None),
    "multiline": (b"title\ndocument %d\n", None),
}


def write_documents(directory, fraction, start=0, kind="tokens", has_rules=True):
    """Without rules, the dataset is as releases up to 0.5.0 wrote it."""
    template, tokenizer_json = KINDS[kind]
    options = {"vocabulary_size": 256, "tokenizer_json": tokenizer_json, "shard_token_count": 1000}
    write_dataset(directory, [template % i for i in range(start, start + 4000)], heldout_fraction=fraction, **options)
    if not has_rules:
        (directory / RULES_NAME).unlink()
    return str(directory)


def mix_datasets(*locations):
    return create_mix(Dataset.open(locations[0]), dict.fromkeys(locations, 1.0), CONFIG)


@pytest.mark.parametrize("fractions", [(0.04, 0.01), (0.01, 0.04), (0.04, 0.0401)])
@pytest.mark.parametrize("kind", KINDS)
def test_other_fraction_is_refused_even_for_one_shared_document(tmp_path, kind, fractions):
    first = write_documents(tmp_path / "first", fractions[0], 0, kind)
    with pytest.raises(UserError, match=f"same --heldout-fraction={fractions[0]}$"):
        mix_datasets(first, write_documents(tmp_path / "second", fractions[1], 3999, kind))


@pytest.mark.parametrize("kind", KINDS)
def test_mix_trains_on_no_report_document(tmp_path, kind):
    locations = [write_documents(tmp_path / str(start), 0.04, start, kind) for start in (0, 2000)]
    assert len(mix_datasets(*locations)) == 2
    content = b"".join(path.read_bytes() for path in tmp_path.glob("*/*.tokens"))
    documents = [KINDS[kind][0] % index for index in range(6000)]
    report = [item for item in documents if select_split(item, 0.04) == "report"]
    assert len(report) > 200 and not any(item in content for item in report)


@pytest.mark.parametrize("has_rules", [(False, False), (False, True), (True, False)])
@pytest.mark.parametrize("kind", ["tokens", "lines"])
def test_fraction_of_an_earlier_release_follows_from_its_shards(tmp_path, kind, has_rules):
    first = write_documents(tmp_path / "first", 0.04, 0, kind, has_rules[0])
    assert len(mix_datasets(first, write_documents(tmp_path / "same", 0.04, 2000, kind, has_rules[1]))) == 2
    with pytest.raises(UserError, match=r"fraction=0\.03, .* same --heldout-fraction=0\.04$"):
        mix_datasets(first, write_documents(tmp_path / "other", 0.03, 2000, kind, has_rules[1]))


def test_earlier_dataset_with_multiline_bytes_opens_but_needs_its_rules_for_a_mix(tmp_path):
    first = write_documents(tmp_path / "first", 0.04, 0, "multiline", has_rules=False)
    assert len(mix_datasets(first)) == 1
    with pytest.raises(UserError, match=f"has no {RULES_NAME}"):
        mix_datasets(first, second := write_documents(tmp_path / "second", 0.04, 2000, "multiline"))
    write_documents(tmp_path / "again", 0.04, 0, "multiline")
    (tmp_path / "again" / RULES_NAME).rename(tmp_path / "first" / RULES_NAME)
    assert len(mix_datasets(first, second)) == 2


def test_rules_of_another_dataset_are_ignored(tmp_path):
    first, second = write_documents(tmp_path / "first", 0.04), write_documents(tmp_path / "second", 0.01)
    (tmp_path / "second" / RULES_NAME).write_bytes((tmp_path / "first" / RULES_NAME).read_bytes())
    with pytest.raises(UserError, match="same --heldout-fraction"):
        mix_datasets(first, second)


def prepare_update(locations, keyring=None):
    """Return a function that resolves the locations of a run file against a run with a mix of locations."""
    records = [DatasetRecord(item * bool(i), Dataset.open(item).digest, 1.0) for i, item in enumerate(locations)]
    mixture = Mixture(Dataset.open(locations[0]), CONFIG, [DataPhase(0, 128, 1, records)], keyring=keyring)
    service = SimpleNamespace(_coordinator=SimpleNamespace(mixture=mixture))

    async def call_coordinator(contact, request, *_):
        return OperatorService._check_dataset(service, request)

    def resolve_mix(*new_locations, report=print):
        contacts = [SimpleNamespace(host="127.0.0.1", port=1)] * 3
        client = SimpleNamespace(endpoint=SimpleNamespace(call=call_coordinator), contacts=contacts)
        run_file = SimpleNamespace(dataset=new_locations[0], weights=dict.fromkeys(new_locations, 1.0))
        lab, settings = SimpleNamespace(dataset=locations[0]), SimpleNamespace(config=CONFIG, datasets=records)
        return asyncio.run(_resolve_mix(client, lab, run_file, CONFIG, settings, True, report))

    return resolve_mix


def test_update_applies_the_rule_while_the_other_datasets_are_unreadable(tmp_path):
    locations = [write_documents(tmp_path / str(start), 0.04, start) for start in (0, 1000, 2000)]
    resolve_mix = prepare_update(locations[:2])
    for name in ("0", "1000"):
        (tmp_path / name).rename(tmp_path / f"unmounted-{name}")
    assert [record.location for record in resolve_mix(*locations)] == ["", *locations[1:]]
    with pytest.raises(UserError, match="same --heldout-fraction"):
        resolve_mix(*locations[:2], write_documents(tmp_path / "other", 0.01))


def test_dataset_that_was_replaced_in_place_by_another_fraction_is_not_added(tmp_path):
    locations = [write_documents(tmp_path / str(start), 0.04, start) for start in (0, 1000)]
    resolve_mix, digests, lines = prepare_update(locations), [Dataset.open(item).digest for item in locations], []
    (tmp_path / "1000").rename(tmp_path / "previous")
    write_documents(tmp_path / "1000", 0.01)
    assert [record.digest for record in resolve_mix(*locations, report=lines.append)] == digests
    assert "same --heldout-fraction" in "".join(lines)


def test_earlier_mix_of_two_fractions_continues_and_moves_but_does_not_grow(tmp_path):
    first = write_documents(tmp_path / "first", 0.04, has_rules=False)
    resolve_mix = prepare_update([first, second := write_documents(tmp_path / "second", 0.01, 4000, has_rules=False)])
    with pytest.raises(UserError, match=r"second has --heldout-fraction=0\.01"):
        resolve_mix(first, second, write_documents(tmp_path / "third", 0.04, 4000))
    moved = str((tmp_path / "second").rename(tmp_path / "moved"))
    (tmp_path / "first").rename(tmp_path / "unmounted")
    assert resolve_mix(first, moved)[1].location == moved


def test_update_says_that_it_does_not_move_the_first_dataset(tmp_path):
    resolve_mix, lines = prepare_update([write_documents(tmp_path / "first", 0.04)]), []
    records = resolve_mix(copy := write_documents(tmp_path / "copy", 0.04), report=lines.append)
    assert [record.location for record in records] == [""] and f"--dataset {copy}" in "".join(lines)
