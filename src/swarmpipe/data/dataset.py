"""Reads training batches and held-out sequences from a prepared dataset."""

import contextlib
import itertools
import math
from collections.abc import Iterable, Iterator
from functools import cached_property
from pathlib import Path
from typing import Self, get_args

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.run import RunConfig
from swarmpipe.data.manifest import (
    HELDOUT_DIRECTORY,
    MANIFEST_NAME,
    RULES_NAME,
    TOKENIZER_NAME,
    DatasetRules,
    HeldoutManifest,
    HeldoutSplit,
    Manifest,
    Shard,
    StoredTokenizer,
    compute_digest,
    compute_quantile,
    decode_manifest,
    get_token_dtype,
)
from swarmpipe.data.sample_order import SampleOrder
from swarmpipe.data.source import DatasetSource
from swarmpipe.data.tokenizer_artifact import compute_tokenizer_digest
from swarmpipe.runtime.errors import UserError

HELDOUT_SEED = 0  # independent of config.seed, so that runs with different seeds report comparable losses
SAMPLED_SHARD_COUNT = 8  # of each held-out split of a dataset without RULES_NAME; this bounds the time of reading it


class _SplitReader:
    """Reads samples from the shards of one split."""

    def __init__(self, source: DatasetSource, prefix: str, shards: list[Shard], vocabulary_size: int) -> None:
        self._source, self._prefix, self._shards = source, prefix, shards
        self._dtype = get_token_dtype(vocabulary_size)
        self._orders: dict[tuple[int, int], SampleOrder] = {}

    def get_order(self, sequence_length: int, seed: int) -> SampleOrder:
        if (sequence_length, seed) not in self._orders:
            token_counts = [shard.token_count for shard in self._shards]
            self._orders[sequence_length, seed] = SampleOrder(token_counts, sequence_length, seed)
        return self._orders[sequence_length, seed]

    def read_samples(self, locations: Iterable[tuple[int, int]], sequence_length: int) -> NDArray[np.uint32]:
        token_size, samples = self._dtype.itemsize, []
        for shard_index, token_offset in locations:
            shard = self._shards[shard_index]
            samples.append(
                self._source.read_range(
                    self._prefix + shard.name,
                    shard.digest,
                    token_offset * token_size,
                    (sequence_length + 1) * token_size,
                )
            )
        return np.frombuffer(b"".join(samples), self._dtype).astype(np.uint32).reshape(-1, sequence_length + 1)

    def sample_documents(self, end_token_id: int) -> Iterator[bytes]:
        """The first document of a later shard is omitted, since it may start in the previous one."""
        for shard in self._shards[:: math.ceil(len(self._shards) / SAMPLED_SHARD_COUNT)]:
            byte_count = shard.token_count * self._dtype.itemsize
            content = self._source.read_range(self._prefix + shard.name, shard.digest, 0, byte_count)
            tokens = np.frombuffer(content, self._dtype)
            starts = [0] * (shard is self._shards[0]) + (np.flatnonzero(tokens == end_token_id) + 1).tolist()
            for start, stop in itertools.pairwise(starts):
                yield tokens[start:stop].tobytes()


class Dataset:
    """A prepared dataset. The first read of each shard blocks while the shard is fetched and hash-checked."""

    def __init__(self, source: DatasetSource) -> None:
        content = source.read_manifest(MANIFEST_NAME)
        self._source = source
        self.location = source.location  # without credentials
        self._manifest = decode_manifest(content, Manifest, source.location)
        self.digest = bytes.fromhex(compute_digest(content))
        self.vocabulary_size = self._manifest.vocabulary_size
        self._training_reader = _SplitReader(source, "", self._manifest.shards, self.vocabulary_size)
        self._rules = self._read_rules()  # at once, so that a mix can grow while this dataset is unreadable

    @classmethod
    def open(cls, location: str, cache_directory: Path | None = None) -> Self:
        """Open a directory or an http(s) URL. Without cache_directory, downloads go to a temporary directory."""
        return cls(DatasetSource(location, cache_directory))

    @cached_property
    def tokenizer_json(self) -> str | None:
        """The Hugging Face tokenizer, or None if the tokens are UTF-8 bytes."""
        digest = self._manifest.tokenizer_digest
        return None if digest is None else self._source.read_file(TOKENIZER_NAME, digest).decode()

    def read_tokenizer(self) -> StoredTokenizer | None:
        """Return None if the tokens are UTF-8 bytes. The end token is the last token of the last shard."""
        if self.tokenizer_json is None:
            return None
        location = (len(self._manifest.shards) - 1, self._manifest.shards[-1].token_count - 1)
        return StoredTokenizer(self.tokenizer_json, self._training_reader.read_samples([location], 0).item())

    def count_batches(self, config: RunConfig) -> int:
        """Return the number of batches in an epoch."""
        order = self._training_reader.get_order(config.model.sequence_length, config.model.seed)
        if order.sample_count < config.pipeline.microbatch_size:
            raise UserError(
                f"dataset {self.location} has {order.sample_count} training sequences of "
                f"sequence_length={config.model.sequence_length}, "
                f"fewer than microbatch_size={config.pipeline.microbatch_size}"
            )
        return order.sample_count // config.pipeline.microbatch_size

    def read_batch(self, config: RunConfig, batch_id: int) -> NDArray[np.uint32]:
        """Return [microbatch_size, sequence_length + 1] tokens. batch_id = epoch * count_batches + batch_index."""
        order = self._training_reader.get_order(config.model.sequence_length, config.model.seed)
        start = batch_id % self.count_batches(config) * config.pipeline.microbatch_size
        locations = map(order.locate_sample, range(start, start + config.pipeline.microbatch_size))
        return self._training_reader.read_samples(locations, config.model.sequence_length)

    def convert_position(self, batch_id: int, config: RunConfig, new_config: RunConfig) -> int:
        """Return the first batch of new_config's shape that repeats no sample of its epoch before batch_id."""
        order, new_order = (
            self._training_reader.get_order(c.model.sequence_length, c.model.seed) for c in (config, new_config)
        )
        epoch, batch_index = divmod(batch_id, self.count_batches(config))
        sample_index = order.convert_index(batch_index * config.pipeline.microbatch_size, new_order)
        batch_count = self.count_batches(new_config)
        return epoch * batch_count + min(batch_count, -(-sample_index // new_config.pipeline.microbatch_size))

    def read_heldout(
        self, config: RunConfig, split: HeldoutSplit, sequence_count: int, start: int = 0
    ) -> NDArray[np.uint32]:
        """Return [sequence_count, sequence_length + 1] tokens from index start of the split's fixed, cyclic shuffle."""
        reader = self._heldout_readers[split]
        order = reader.get_order(config.model.sequence_length, HELDOUT_SEED)
        if order.sample_count == 0:
            raise UserError(
                f"the {split} split of dataset {self.location} has no sequence of "
                f"sequence_length={config.model.sequence_length}; prepare it with a larger --heldout-fraction"
            )
        indices = (index % order.sample_count for index in range(start, start + sequence_count))
        return reader.read_samples(map(order.locate_sample, indices), config.model.sequence_length)

    @cached_property
    def tokenizer_digest(self) -> str:
        """Identifies the ids of a document, with its end token."""
        if self._rules:
            return self._rules.tokenizer_digest
        tokenizer = self.read_tokenizer()
        return compute_tokenizer_digest(self.tokenizer_json, tokenizer.end_token_id if tokenizer else None)

    @cached_property
    def heldout_fractions(self) -> tuple[float, float]:
        """The lowest and the highest --heldout-fraction that select this dataset's splits.

        Without RULES_NAME, which releases up to 0.5.0 did not write, the hashes of held-out documents bound it.
        """
        if self._rules:
            return self._rules.heldout_fraction, self._rules.heldout_fraction
        tokenizer = self.read_tokenizer()
        end_token_id = tokenizer.end_token_id if tokenizer else ord("\n")
        report, scoring = (
            list(map(compute_quantile, self._heldout_readers[split].sample_documents(end_token_id)))
            for split in get_args(HeldoutSplit)
        )
        lowest, highest = max([*report, max(scoring, default=1.0) / 2]), min(scoring, default=0.0)
        if lowest >= highest:  # The end token also occurs within documents, as a newline can.
            raise UserError(
                f"dataset {self.location} has no {RULES_NAME}, and its shards do not show its --heldout-fraction, so "
                "it cannot be mixed; run `swarmpipe data prepare` again with its arguments, and copy that file"
            )
        return math.nextafter(lowest, 1), highest

    def _read_rules(self) -> DatasetRules | None:
        with contextlib.suppress(UserError):
            rules = decode_manifest(self._source.read_manifest(RULES_NAME), DatasetRules, self.location)
            return rules if rules.dataset_digest == self.digest.hex() else None
        return None

    @cached_property
    def _heldout_readers(self) -> dict[HeldoutSplit, _SplitReader]:
        prefix = f"{HELDOUT_DIRECTORY}/"
        try:
            content = self._source.read_manifest(prefix + MANIFEST_NAME, self._manifest.heldout_digest)
        except UserError as error:
            raise UserError(f"held-out data needs a copy of the dataset that includes {prefix}: {error}") from error
        splits = decode_manifest(content, HeldoutManifest, self.location).splits
        return {
            split: _SplitReader(self._source, prefix, shards, self.vocabulary_size) for split, shards in splits.items()
        }
