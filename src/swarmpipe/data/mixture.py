"""Maps batch ids to samples of several datasets. Each dataset continues from one phase to the next."""

import bisect
import functools
import json
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.manifest import compute_digest
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.data.writer import compute_quantile
from swarmpipe.runtime.errors import UserError

CYCLE_LENGTH = 10_000  # batches; weights are exact to one batch of a cycle


def create_mix(first: Dataset, weights: Mapping[str, float], config: RunConfig) -> list[DatasetRecord]:
    """Open and check the datasets of weights, whose first key is the location of first."""
    first_weight, *_ = weights.values()
    records = [DatasetRecord("", first.digest, first_weight)]
    for location, weight in list(weights.items())[1:]:
        digest = check_compatibility(first, location, config, [record.location for record in records[1:]])
        if digest in [record.digest for record in records]:
            raise UserError(f"dataset {location} is a copy of another dataset of the mix")
        records.append(DatasetRecord(location, digest, weight))
    return records


def check_compatibility(
    first: Dataset,
    location: str,
    config: RunConfig,
    other_locations: Sequence[str] = (),
    active_digests: Sequence[bytes] = (),
) -> bytes:
    """Return the digest of the dataset at location, if it can be mixed with first and those at other_locations.

    A dataset with one of active_digests was compared when it was added, so the others need not be readable.
    """
    dataset = Dataset.open(location)
    encoding, is_active = _read_encoding(dataset), dataset.digest in active_digests
    if not is_active and encoding != _read_encoding(first):
        raise UserError(f"dataset {location} has another tokenizer or end token than the run's first dataset")
    dataset.count_batches(config)
    dataset.read_heldout(config, "report", 1)
    if is_active:
        return dataset.digest
    report_digests, scoring_digests = _hash_heldout_documents(dataset)
    others = {"the run's first dataset": first} | {f"dataset {name}": Dataset.open(name) for name in other_locations}
    for name, other in others.items():
        other_report_digests, other_scoring_digests = _hash_heldout_documents(other)
        if report_digests & other_scoring_digests or scoring_digests & other_report_digests:
            raise UserError(
                f"dataset {location} shares documents with {name} but holds out others, so workers would "
                "get documents of the held-out loss; prepare both with the same --heldout-fraction"
            )
    return dataset.digest


def _read_encoding(dataset: Dataset) -> tuple[object, ...]:
    """Return what determines the token ids. Preparation applies no post_processor, and an export replaces it."""
    if (tokenizer := dataset.read_tokenizer()) is None:
        return (dataset.vocabulary_size,)
    return dataset.vocabulary_size, json.loads(tokenizer.json) | {"post_processor": None}, tokenizer.end_token_id


def _hash_heldout_documents(dataset: Dataset) -> tuple[set[str], set[str]]:
    """Return the digests of documents of the report split, and of the scoring split.

    A document's hash selects its split. The scoring split is therefore a random sample of all documents that dataset
    gives to workers, and with equal fractions it has no report document of any dataset.
    """
    tokenizer = dataset.read_tokenizer()
    end_token_id = tokenizer.end_token_id if tokenizer else ord("\n")
    report, scoring = (
        {compute_digest(item): compute_quantile(item) for item in dataset.sample_documents(split, end_token_id)}
        for split in ("report", "scoring")
    )
    # A newline can also occur within documents. The lines are whole documents only if their hashes select their splits.
    if tokenizer is None and max(report.values(), default=1.0) >= min(scoring.values(), default=0.0):
        return set(), set()
    return set(report), set(scoring)


@functools.lru_cache(maxsize=64)
def _create_cycle(weights: tuple[float, ...]) -> list[list[int]]:
    """Return the sorted positions of each dataset in a cycle. They are spread evenly, so every step has the mix."""
    counts = [max(1, round(CYCLE_LENGTH * weight / sum(weights))) if weight else 0 for weight in weights]
    slots = sorted(((rank + 0.5) / count, index) for index, count in enumerate(counts) for rank in range(count))
    positions: list[list[int]] = [[] for _ in weights]
    for position, (_, index) in enumerate(slots):
        positions[index].append(position)
    return positions


def _count_batches(phase: DataPhase, stop_batch_id: int) -> list[int]:
    """Return how many of the phase's batches before stop_batch_id each dataset supplies."""
    cycle = _create_cycle(phase.weights)
    cycle_count, position = divmod(stop_batch_id - phase.first_batch_id, sum(map(len, cycle)))
    return [cycle_count * len(positions) + bisect.bisect_left(positions, position) for positions in cycle]


def _get_phase_index(phases: Sequence[DataPhase], batch_id: int) -> int:
    return bisect.bisect_right(phases, batch_id, key=lambda phase: phase.first_batch_id) - 1


def get_dataset_index(phases: Sequence[DataPhase], batch_id: int) -> int:
    phase = phases[_get_phase_index(phases, batch_id)]
    counts, later_counts = _count_batches(phase, batch_id), _count_batches(phase, batch_id + 1)
    return next(index for index, count in enumerate(counts) if later_counts[index] > count)


class _PhaseStart(NamedTuple):
    batch_id: int  # the first of a dataset that no earlier phase has used, in the shape of this phase
    batch_index: int  # the number of earlier batches in its epoch, of any shape

    def locate_batch(self, offset: int, batches_per_epoch: int) -> tuple[int, int]:
        """Return the epoch and the batch_index of batch_id + offset."""
        epoch, batch_index = divmod(self.batch_id + offset, batches_per_epoch)
        return epoch, self.batch_index + offset if epoch == self.batch_id // batches_per_epoch else batch_index


class Mixture:
    """phases may grow. Datasets are opened on first use, so one that is unavailable delays only its own batches."""

    def __init__(
        self, first: Dataset, config: RunConfig, phases: Sequence[DataPhase], cache_directory: Path | None = None
    ) -> None:
        self.first = first
        self._config = config
        self._phases = phases
        self._cache_directory = cache_directory
        self._datasets = {("", first.digest): first}  # by location and digest
        self._starts: dict[tuple[int, int], _PhaseStart] = {}

    def read_batch(self, batch_id: int) -> NDArray[np.uint32]:
        dataset, config, start, offset = self._resolve_batch(batch_id)
        return dataset.read_batch(config, start.batch_id + offset)

    def locate_batch(self, batch_id: int) -> tuple[int, int]:
        """Return the epoch and the index of the batch within its dataset. The index continues after a new shape."""
        dataset, config, start, offset = self._resolve_batch(batch_id)
        return start.locate_batch(offset, dataset.count_batches(config))

    def _resolve_batch(self, batch_id: int) -> tuple[Dataset, RunConfig, _PhaseStart, int]:
        phase_index, index = _get_phase_index(self._phases, batch_id), get_dataset_index(self._phases, batch_id)
        phase, start = self._phases[phase_index], self._get_start(phase_index, index)
        return self.open_dataset(index), self._get_config(phase), start, _count_batches(phase, batch_id)[index]

    def _get_start(self, phase_index: int, index: int) -> _PhaseStart:
        if (phase_index, index) not in self._starts:
            start, used_phase, used_count = _PhaseStart(0, 0), None, 0
            for phase, following in zip(
                self._phases[: phase_index + 1], [*self._phases[1 : phase_index + 1], None], strict=True
            ):
                if index >= len(phase.datasets) or not phase.weights[index]:
                    continue
                if used_phase:
                    dataset = self.open_dataset(index)
                    config, new_config = self._get_config(used_phase), self._get_config(phase)
                    epoch, batch_index = start.locate_batch(used_count, dataset.count_batches(config))
                    start_id = dataset.convert_position(start.batch_id + used_count, config, new_config)
                    is_same_epoch = start_id // dataset.count_batches(new_config) == epoch
                    start = _PhaseStart(start_id, batch_index if is_same_epoch else 0)
                used_phase, used_count = phase, _count_batches(phase, (following or phase).first_batch_id)[index]
            self._starts[phase_index, index] = start
        return self._starts[phase_index, index]

    def _get_config(self, phase: DataPhase) -> RunConfig:
        """A reader uses only the shape and the seed. The run's sequence_chunk_count may not suit the phase."""
        shape = {"sequence_length": phase.sequence_length, "microbatch_size": phase.microbatch_size}
        return self._config.replace_values(**shape, sequence_chunk_count=1)

    def open_dataset(self, index: int) -> Dataset:
        if index >= len(self._phases[-1].datasets):
            raise UserError(f"this copy of the log has no dataset with {index=} yet")
        record = self._phases[-1].datasets[index]
        if (key := (record.location, record.digest)) not in self._datasets:
            dataset = Dataset.open(record.location, self._cache_directory)
            if dataset.digest != record.digest:
                raise UserError(f"dataset {record.location} has changed since it was added to the run")
            self._datasets[key] = dataset
        return self._datasets[key]
