"""`ledger export --hops` names the dataset, epoch and batch that a hop has trained on."""

import shutil
from types import SimpleNamespace

import pytest

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.locations import LocationKeyring
from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.data.mixture import Mixture
from swarmpipe.data.stdlib_corpus import prepare_stdlib_corpus
from swarmpipe.operations.runs import locate_run
from swarmpipe.runlog import entries
from swarmpipe.runlog.lab_directories import LabDirectory, create_lab_directories
from tests.cli.commands import run_command
from tests.data.test_dataset_urls import serve_private_files
from tests.ledger.paying_lab import PayingLab


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    prepare_stdlib_corpus(directory := tmp_path_factory.mktemp("data") / "dataset")
    return directory


@pytest.fixture
def lab(tmp_path, monkeypatch, dataset):
    lab = PayingLab(tmp_path, monkeypatch, dataset_digest=Dataset.open(str(dataset)).digest)
    lab.location.load_description = lambda: SimpleNamespace(dataset=str(dataset))
    lab.location.load_keyring = LocationKeyring
    lab.save_work(hop_count=4)
    return lab


@pytest.fixture
def locations(lab, dataset, tmp_path):
    """The first 16 batches are of the first dataset. A second, which has only a few, then supplies every other one."""
    (tmp_path / "text.txt").write_text("\n".join(f"line {index} of a short text" for index in range(200)))
    options = "--output-directory", tmp_path / "second", "--heldout-fraction", 0.1, "--jobs", 1
    run_command("data", "prepare", tmp_path / "text.txt", *options)
    locations = [str(dataset), str(tmp_path / "second")]
    digests = [Dataset.open(location).digest for location in locations]
    lab.append_entry(
        entries.SettingsChanged({}, [DatasetRecord("", digests[0], 1.0), DatasetRecord(locations[1], digests[1], 1.0)])
    )
    lab.save_work(hop_count=30)
    return locations


def test_rows_of_a_mix_name_the_batch_that_was_read(lab, locations):
    datasets = list(map(Dataset.open, locations))
    mixture, rows = Mixture(datasets[0], lab.config, lab.state.data_phases), lab.export_rows("--hops")
    assert sorted(row["batch_id"] for row in rows) == list(range(136))
    for row in rows:
        dataset = datasets[row["dataset_index"]]
        assert row["batch_index"] < dataset.count_batches(lab.config)
        assert (dataset.read_batch(lab.config, row["batch_index"]) == mixture.read_batch(row["batch_id"])).all()
    epochs = [max(row["epoch"] for row in rows if row["dataset_index"] == index) for index in range(2)]
    assert epochs == [0, 59 // datasets[1].count_batches(lab.config)] != [0, 0]


def test_rows_have_no_epoch_if_a_dataset_is_gone(lab, locations):
    expected_rows = [row | {"epoch": None, "batch_index": None} for row in lab.export_rows("--hops")]
    shutil.rmtree(locations[1])
    assert lab.export_rows("--hops") == expected_rows


@pytest.mark.parametrize("run_name", ["lab", "lab/admin"])
def test_rows_have_the_epoch_of_a_dataset_that_needs_credentials(lab, locations, tmp_path, run_name):
    """The directory "lab" has the key for the log's sealed location, and "lab/admin" only the initial mix."""
    first, second = map(Dataset.open, locations)
    expected_rows = lab.export_rows("--hops")
    with serve_private_files(tmp_path) as server:
        url, addresses = server.get_url("second"), ([("127.0.0.1", 1)], [("127.0.0.1", 2)], [])
        weights = {locations[0]: 1.0, url: 1.0} if run_name == "lab/admin" else {}
        create_lab_directories(tmp_path / "lab", lab.config, locations[0], *addresses, weights=weights)
        record = LabDirectory.open(tmp_path / "lab/referee").create_keyring().create_record(url, second.digest, 1.0)
        lab.append_entry(entries.SettingsChanged({}, [DatasetRecord("", first.digest, 1.0), record]))
        lab.save_work(hop_count=1)
        lab.location.load_keyring = locate_run(str(tmp_path / run_name)).load_keyring
        assert lab.export_rows("--hops")[: len(expected_rows)] == expected_rows
        assert server.request_times and None not in [row["epoch"] for row in expected_rows]
