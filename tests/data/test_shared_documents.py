"""Datasets of a mix that share documents must hold out the same ones."""

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import create_mix
from swarmpipe.data.writer import write_dataset
from swarmpipe.runtime.errors import UserError


def mix_datasets(directory, fractions, second_indices):
    locations = [directory / "first", directory / "second"]
    for location, fraction, indices in zip(locations, fractions, (range(4000), second_indices), strict=True):
        documents = [b"a common start, %d, and a common end\0" % index for index in indices]
        options = {"vocabulary_size": 256, "tokenizer_json": "{}", "shard_token_count": 1000}
        write_dataset(location, documents, heldout_fraction=fraction, **options)
    config = create_config({"model": "tiny", "stage_count": 2})
    return create_mix(Dataset.open(str(locations[0])), dict.fromkeys(map(str, locations), 1.0), config)


@pytest.mark.parametrize("fractions", [(0.04, 0.01), (0.01, 0.04)])
def test_shared_documents_with_different_heldout_fractions_are_refused(tmp_path, fractions):
    with pytest.raises(UserError, match="same --heldout-fraction"):
        mix_datasets(tmp_path, fractions, range(2000, 6000))


@pytest.mark.parametrize(("fractions", "start"), [((0.04, 0.04), 2000), ((0.04, 0.01), 4000)])
def test_equal_fractions_or_distinct_documents_are_accepted(tmp_path, fractions, start):
    assert len(mix_datasets(tmp_path, fractions, range(start, start + 4000))) == 2
