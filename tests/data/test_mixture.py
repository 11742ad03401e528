import random
from collections import Counter, defaultdict

import msgspec
import numpy as np
import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data import sample_order
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import Manifest, Shard, compute_digest
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.mixture import Mixture
from swarmpipe.runtime.errors import UserError

CONFIG = create_config({"model": "tiny", "stage_count": 2, "sequence_length": 32, "microbatch_size": 2})
SHARD_TOKEN_COUNT = 1025
DATASET_TOKEN_COUNT = 32 * SHARD_TOKEN_COUNT


def write_dataset(directory, index):
    """Every token of every dataset is unique."""
    directory.mkdir(exist_ok=True)
    shards = []
    for tokens in (np.arange(DATASET_TOKEN_COUNT) + index * DATASET_TOKEN_COUNT).reshape(-1, SHARD_TOKEN_COUNT):
        content = tokens.astype("<u4").tobytes()
        shards.append(Shard(compute_digest(content), SHARD_TOKEN_COUNT))
        (directory / shards[-1].name).write_bytes(content)
    (directory / "manifest.json").write_bytes(msgspec.json.encode(Manifest(1, 1 << 20, None, "0" * 64, shards)))
    return Dataset.open(str(directory))


@pytest.fixture
def create_mixture(tmp_path, monkeypatch):
    monkeypatch.setattr(sample_order, "WINDOW_SHARD_COUNT", 2)
    datasets = [write_dataset(tmp_path / str(index), index) for index in range(2)]

    def create(*phases):
        def list_records(weights):
            return [DatasetRecord(str(tmp_path / str(i)), datasets[i].digest, w) for i, w in enumerate(weights)]

        return Mixture(datasets[0], CONFIG, [DataPhase(*shape, list_records(weights)) for *shape, weights in phases])

    return create


def test_one_dataset_keeps_its_order(create_mixture):
    mixture = create_mixture((0, 32, 2, [1.0]))
    for batch_id in (0, 7, 511, 512, 25_000):
        assert np.array_equal(mixture.read_batch(batch_id), mixture.first.read_batch(CONFIG, batch_id))


def test_no_token_repeats_across_changes_of_the_mix_and_the_shape(create_mixture):
    phases = [(0, 32, 2, [1]), (50, 32, 2, [1, 3]), (130, 32, 3, [0, 1]), (140, 64, 1, [2, 1]), (200, 128, 1, [1, 1])]
    batches = list(map(create_mixture(*phases).read_batch, range(240)))
    targets = np.concatenate([batch[:, 1:].ravel() for batch in batches])
    assert len(np.unique(targets)) == len(targets)
    assert [batches[index].shape for index in (129, 130, 140, 239)] == [(2, 33), (3, 33), (1, 65), (1, 129)]
    assert Counter(batch[0, 0] // DATASET_TOKEN_COUNT for batch in batches[50:130]) == {0: 20, 1: 60}
    assert np.array_equal(create_mixture(*phases).read_batch(233), batches[233])  # as after a failover


def test_change_of_the_mix_skips_no_batch(create_mixture):
    mixture = create_mixture((0, 32, 2, [1]), (5, 32, 2, [0, 1]), (9, 32, 2, [1, 0]))
    assert np.array_equal(mixture.read_batch(9), mixture.first.read_batch(CONFIG, 5))


def test_replaced_dataset_is_refused(create_mixture, tmp_path):
    mixture = create_mixture((0, 32, 2, [0, 1]))
    write_dataset(tmp_path / "1", 2)
    with pytest.raises(UserError, match="has changed since it was added"):
        mixture.read_batch(0)


def test_moved_dataset_is_read_at_its_new_location(tmp_path):
    first, second = (write_dataset(tmp_path / str(index), index) for index in range(2))

    def create_phase(first_batch_id, name):
        records = [DatasetRecord("", first.digest, 0.0), DatasetRecord(str(tmp_path / name), second.digest, 1.0)]
        return DataPhase(first_batch_id, 32, 2, records)

    mixture = Mixture(first, CONFIG, phases := [create_phase(0, "1")])
    mixture.read_batch(0)
    expected = second.read_batch(CONFIG, 300)
    (tmp_path / "1").rename(tmp_path / "moved")
    phases.append(create_phase(1, "moved"))
    assert np.array_equal(mixture.read_batch(300), expected)


def test_phases_are_read_with_any_sequence_chunk_count_of_the_run(create_mixture):
    expected = create_mixture((0, 32, 2, [1.0]), (10, 96, 2, [1.0]))
    config = CONFIG.replace_values(sequence_length=96, sequence_chunk_count=3)
    mixture = Mixture(expected.first, config, expected._phases)
    for batch_id in (0, 10):
        assert np.array_equal(mixture.read_batch(batch_id), expected.read_batch(batch_id))
        assert mixture.locate_batch(batch_id) == expected.locate_batch(batch_id)


@pytest.mark.parametrize("seed", range(12))
def test_no_token_and_no_batch_index_repeats_in_an_epoch_whatever_the_phases(create_mixture, seed):
    generator, phases, batch_count = random.Random(seed), [], 0
    for _ in range(20):
        shape = generator.choice([32, 32, 32, 96, 256]), generator.choice([1, 2, 3, 7, 16])
        phases.append((batch_count, *shape, generator.choice([[1.0, 0.0], [0.0, 1.0], [1.0, 3.0]])))
        batch_count += generator.choice([0, 1, 5, 40, 200])
    mixture, targets, batch_indices = create_mixture(*phases), defaultdict(list), defaultdict(list)
    for batch_id in range(batch_count):
        (epoch, batch_index), tokens = mixture.locate_batch(batch_id), mixture.read_batch(batch_id)
        key = tokens[0, 0] // DATASET_TOKEN_COUNT, epoch
        targets[key] += tokens[:, 1:].ravel().tolist()
        batch_indices[key].append(batch_index)
    assert len(targets) > 2 and all(len(set(items)) == len(items) for items in targets.values())
    assert all(items == list(range(len(items))) for items in batch_indices.values())
