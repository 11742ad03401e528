import functools
import http.server
import json
import shutil
import subprocess
import sys
import threading

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.sample_order import WINDOW_SHARD_COUNT, SampleOrder, permute_index
from swarmpipe.data.stdlib_corpus import list_stdlib_files, prepare_stdlib_corpus
from swarmpipe.data.writer import write_dataset
from swarmpipe.runtime.errors import UserError

DOCUMENT_COUNT, DOCUMENT_LENGTH = 1000, 100


def create_test_config(**overrides):
    return create_config({"model": "tiny", "stage_count": 2, "sequence_length": 32, "microbatch_size": 4, **overrides})


def write_numbered_dataset(directory, documents=None):
    """Each token of the default documents is unique, and token // DOCUMENT_LENGTH is its document's index."""
    tokens = np.arange(DOCUMENT_COUNT * DOCUMENT_LENGTH, dtype="<u4").reshape(DOCUMENT_COUNT, -1)
    return write_dataset(
        directory,
        map(bytes, tokens) if documents is None else documents,
        vocabulary_size=tokens.size,
        tokenizer_json='{"name": "é"}',
        heldout_fraction=0.1,
        shard_token_count=8001,
    )


def read_epoch(dataset, config):
    return np.concatenate([dataset.read_batch(config, index) for index in range(dataset.count_batches(config))])


@pytest.fixture
def directory(tmp_path):
    write_numbered_dataset(tmp_path / "dataset")
    return tmp_path / "dataset"


@pytest.fixture
def server(directory):
    class Handler(http.server.SimpleHTTPRequestHandler):
        def log_request(self, *_):
            server.requested_paths.append(self.path)

    handler = functools.partial(Handler, directory=directory.parent)
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        server.requested_paths, server.url = [], f"http://127.0.0.1:{server.server_port}/dataset/"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@given(st.integers(1, 600), st.integers(0, 2**64 - 1))
def test_permute_index_is_a_bijection(count, key):
    assert sorted(permute_index(index, count, key) for index in range(count)) == list(range(count))


@given(st.lists(st.integers(1, 20), max_size=3 * WINDOW_SHARD_COUNT), st.integers(0, 2**70))
def test_sample_order_covers_each_sample_once(token_counts, seed):
    order = SampleOrder(token_counts, 4, seed)
    expected = [(index, offset) for index, count in enumerate(token_counts) for offset in range(0, count - 4, 4)]
    assert sorted(map(order.locate_sample, range(order.sample_count))) == expected


def test_first_samples_of_a_large_corpus_come_from_one_window_of_scattered_shards():
    order = SampleOrder([1 << 24] * 60_000, 2048, 0)
    shard_indices = {order.locate_sample(index)[0] for index in range(2000)}
    assert len(shard_indices) == WINDOW_SHARD_COUNT
    assert max(shard_indices) - min(shard_indices) > 50_000


def test_sample_order_is_stable_across_releases():
    order = SampleOrder([1000, 2000, 500], 32, 7)
    assert [order.locate_sample(index) for index in range(4)] == [(0, 928), (1, 1248), (0, 224), (2, 256)]


def test_epoch_has_no_repeated_target_and_later_epochs_repeat_it(directory):
    dataset, config = Dataset.open(str(directory)), create_test_config()
    samples = read_epoch(dataset, config)
    assert samples.dtype == np.uint32 and samples.shape[1] == 33
    assert len(np.unique(samples[:, 1:])) == samples[:, 1:].size > 0.75 * DOCUMENT_COUNT * DOCUMENT_LENGTH
    assert np.all(np.diff(samples.astype(int)) > 0)
    assert abs(np.corrcoef(np.arange(len(samples)), samples[:, 0])[0, 1]) < 0.1
    assert np.array_equal(dataset.read_batch(config, 3 * dataset.count_batches(config) + 1), samples[4:8])
    assert not np.array_equal(dataset.read_batch(create_test_config(seed=1), 0), samples[:4])


def test_splits_share_no_document(directory):
    dataset, config = Dataset.open(str(directory)), create_test_config()
    splits = [read_epoch(dataset, config), *(dataset.read_heldout(config, name, 500) for name in ("report", "scoring"))]
    document_indices = np.concatenate([np.unique(tokens // DOCUMENT_LENGTH) for tokens in splits])
    assert sorted(document_indices) == list(range(DOCUMENT_COUNT))


def test_heldout_sequences_ignore_the_seed_and_wrap_around(directory):
    dataset = Dataset.open(str(directory))
    sequences = dataset.read_heldout(create_test_config(), "report", 1000)
    period = len(np.unique(sequences[:, 0]))
    assert period < 500 and np.array_equal(sequences[:period], sequences[period : 2 * period])
    assert np.array_equal(dataset.read_heldout(create_test_config(seed=5), "report", 3, start=7), sequences[7:10])


def test_published_copy_serves_batches_without_heldout_data(directory):
    expected = Dataset.open(str(directory))
    assert (directory / "heldout").stat().st_mode & 0o077 == 0
    shutil.rmtree(directory / "heldout")
    dataset, config = Dataset.open(str(directory)), create_test_config()
    assert dataset.digest == expected.digest and dataset.read_batch(config, 0).shape == (4, 33)
    with pytest.raises(UserError, match="includes heldout/"):
        dataset.read_heldout(config, "report", 1)


def test_sequence_longer_than_the_data_is_refused(directory):
    dataset, config = Dataset.open(str(directory)), create_test_config(sequence_length=8192)
    with pytest.raises(UserError, match="0 training sequences"):
        dataset.count_batches(config)
    with pytest.raises(UserError, match="report split"):
        dataset.read_heldout(config, "report", 1)


def test_http_dataset_equals_the_directory_and_downloads_each_shard_once(directory, server, tmp_path):
    config, local = create_test_config(microbatch_size=1), Dataset.open(str(directory))
    remote = Dataset.open(server.url, tmp_path / "cache")
    remote.read_batch(config, 0)
    assert len(server.requested_paths) == 3  # with manifest.json and rules.json
    assert np.array_equal(read_epoch(remote, config), read_epoch(local, config))
    assert (remote.digest, remote.tokenizer_json) == (local.digest, '{"name": "é"}')
    assert len(server.requested_paths) == len(set(server.requested_paths))
    assert np.array_equal(Dataset.open(server.url).read_batch(config, 9), local.read_batch(config, 9))


def test_cache_of_downloads_is_bounded(directory, server, tmp_path, monkeypatch):
    monkeypatch.setattr("swarmpipe.data.source.MAX_CACHED_FILES", 3)
    monkeypatch.setattr("swarmpipe.data.source.MAX_OPEN_FILES", 4)
    config = create_test_config()
    dataset, local = Dataset.open(server.url, tmp_path / "cache"), Dataset.open(str(directory))
    assert all(np.array_equal(dataset.read_batch(config, i), local.read_batch(config, i)) for i in range(20))
    assert len(set(server.requested_paths)) > 6 and len(list((tmp_path / "cache").glob("*.tokens"))) == 3
    assert len(list((tmp_path / "cache").iterdir())) == 5  # with manifest.json and rules.json


def test_corrupt_cached_shard_is_downloaded_again(server, tmp_path):
    config = create_test_config()
    expected = read_epoch(Dataset.open(server.url, tmp_path / "cache"), config)
    path = next((tmp_path / "cache").glob("*.tokens"))
    path.write_bytes(b"truncated")
    server.requested_paths.clear()
    assert np.array_equal(read_epoch(Dataset.open(server.url, tmp_path / "cache"), config), expected)
    assert server.requested_paths == ["/dataset/manifest.json", "/dataset/rules.json", f"/dataset/{path.name}"]


@pytest.mark.parametrize("is_remote", [False, True])
def test_corrupt_or_missing_shard_is_named_and_the_read_can_be_retried(directory, server, is_remote):
    dataset, config = Dataset.open(server.url if is_remote else str(directory)), create_test_config()
    path = next(directory.glob("*.tokens"))
    content = path.read_bytes()
    path.write_bytes(content[::-1])
    with pytest.raises(UserError, match=f"{path.name} .* is corrupt"):
        read_epoch(dataset, config)
    path.unlink()
    with pytest.raises(UserError, match=f"cannot read {path.name}"):
        read_epoch(dataset, config)
    path.write_bytes(content)
    assert np.array_equal(read_epoch(dataset, config), read_epoch(Dataset.open(str(directory)), config))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"format_version": 2, "shards": "new layout"}, "format_version=2"),
        ({"shards": [{"digest": "../other", "token_count": 5}]}, "invalid manifest.json"),
    ],
)
def test_unsupported_manifest_is_refused(directory, changes, message):
    path = directory / "manifest.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))
    with pytest.raises(UserError, match=message):
        Dataset.open(str(directory))


def test_unfinished_dataset_does_not_open_and_is_removed(tmp_path):
    def generate_documents():
        yield from (np.full(5000, index, "<u4").tobytes() for index in range(20))
        assert list(tmp_path.glob("*.tokens"))
        with pytest.raises(UserError, match="cannot read manifest"):
            Dataset.open(str(tmp_path))
        raise OSError("No space left on device")

    with pytest.raises(UserError, match="No space left"):
        write_numbered_dataset(tmp_path, generate_documents())
    assert list(tmp_path.iterdir()) == []


def test_existing_dataset_is_not_overwritten(directory):
    expected_paths = sorted(directory.rglob("*"))
    with pytest.raises(UserError, match="not empty"):
        write_numbered_dataset(directory)
    assert sorted(directory.rglob("*")) == expected_paths


def test_stdlib_corpus_is_deterministic_and_complete(tmp_path):
    for name in ("first", "second"):
        prepare_stdlib_corpus(tmp_path / name)
    first, second = Dataset.open(str(tmp_path / "first")), Dataset.open(str(tmp_path / "second"))
    assert (first.digest, first.vocabulary_size, first.tokenizer_json) == (second.digest, 256, None)
    paths = list_stdlib_files()
    assert not any("site-packages" in path.parts for path in paths)
    shard_size = sum(path.stat().st_size for path in (tmp_path / "first").rglob("*.tokens"))
    assert shard_size == sum(path.stat().st_size for path in paths)


def test_reading_imports_no_heavy_module():
    code = "import sys, swarmpipe.data.dataset, swarmpipe.data.stdlib_corpus; print(*sys.modules)"
    module_names = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {"torch", "pyarrow", "tokenizers"}.isdisjoint(module_names)
