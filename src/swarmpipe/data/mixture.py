"""Maps batch ids to samples of several datasets. Each dataset continues from one phase to the next."""

import bisect
import functools
import itertools
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmpipe.config.run import RunConfig
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.locations import LocationKeyring
from swarmpipe.data.mix_records import DataPhase, DatasetRecord
from swarmpipe.runtime.errors import UserError

CYCLE_LENGTH = 10_000  # batches; weights are exact to one batch of a cycle


def create_mix(
    first: Dataset, weights: Mapping[str, float], config: RunConfig, keyring: LocationKeyring | None = None
) -> list[DatasetRecord]:
    """Open and check the datasets of weights, whose first key is the location of first."""
    first_weight, *_ = weights.values()
    records = [DatasetRecord("", first.digest, first_weight)]
    for location, weight in list(weights.items())[1:]:
        dataset = Dataset.open(location)
        if dataset.digest in [record.digest for record in records]:
            raise UserError(f"dataset {dataset.location} is a copy of another dataset of the mix")
        check_run_rules(first, dataset)
        check_batch_shape(dataset, config)
        records.append((keyring or LocationKeyring()).create_record(location, dataset.digest, weight))
    return records


def check_run_rules(first: Dataset, dataset: Dataset) -> None:
    """Raise UserError unless dataset has the tokenizer and the held-out fraction of the run's first dataset.

    The hash of a document's tokens and that fraction select its split, so it has the same split in every dataset.
    """
    if (dataset.vocabulary_size, dataset.tokenizer_digest) != (first.vocabulary_size, first.tokenizer_digest):
        raise UserError(
            f"dataset {dataset.location} has another tokenizer or end token than the run's first dataset; prepare it "
            "with that one's tokenizer.json as --tokenizer, if it has one, and with the same --end-token"
        )
    lowest, highest = dataset.heldout_fractions
    if not lowest <= (fraction := _select_fraction(first)) <= highest:
        raise UserError(
            f"dataset {dataset.location} has --heldout-fraction={_select_fraction(dataset)}, so a document could be "
            f"held out in one dataset and trained on in another; a mix needs the same --heldout-fraction={fraction}"
        )


def check_batch_shape(dataset: Dataset, config: RunConfig) -> None:
    dataset.count_batches(config)
    dataset.read_heldout(config, "report", 1)


def _select_fraction(dataset: Dataset) -> float:
    """Return the shortest decimal fraction that selects the splits of dataset."""
    lowest, highest = dataset.heldout_fractions
    candidates = (round((lowest + highest) / 2, digit_count) for digit_count in itertools.count(1))
    return next(fraction for fraction in candidates if lowest <= fraction <= highest)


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
    if len(phase.datasets) == 1:
        return 0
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
        self,
        first: Dataset,
        config: RunConfig,
        phases: Sequence[DataPhase],
        cache_directory: Path | None = None,
        keyring: LocationKeyring | None = None,
    ) -> None:
        self.first = first
        self.keyring = keyring or LocationKeyring()
        self._config = config
        self._phases = phases
        self._cache_directory = cache_directory
        self._datasets = {("", first.digest): first}  # by location and digest
        self._starts: dict[tuple[int, int], _PhaseStart] = {}
        self._configs: dict[tuple[int, int], RunConfig] = {}  # by sequence_length and microbatch_size

    def read_batch(self, batch_id: int) -> NDArray[np.uint32]:
        dataset, config, start, offset = self._resolve_batch(batch_id)
        return dataset.read_batch(config, start.batch_id + offset)

    def locate_batch(self, batch_id: int) -> tuple[int, int]:
        """Return the epoch and the index of the batch within its dataset. The index continues after a new shape."""
        dataset, config, start, offset = self._resolve_batch(batch_id)
        return start.locate_batch(offset, dataset.count_batches(config))

    def check_addition(self, dataset: Dataset) -> None:
        """Raise UserError if dataset is not in use yet, and may not join the mix."""
        records = self._phases[-1].datasets
        if dataset.digest in [record.digest for record in records if record.weight]:
            return
        check_run_rules(self.first, dataset)
        for index, record in enumerate(records):  # Releases up to 0.5.0 admitted datasets with other fractions.
            if index and record.weight:
                try:
                    member = self.open_dataset(index)
                    member.heldout_fractions  # noqa: B018
                except UserError:
                    continue
                check_run_rules(self.first, member)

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
        if (key := (phase.sequence_length, phase.microbatch_size)) not in self._configs:
            shape = {"sequence_length": phase.sequence_length, "microbatch_size": phase.microbatch_size}
            self._configs[key] = self._config.replace_values(**shape, sequence_chunk_count=1)
        return self._configs[key]

    def get_location_key(self, index: int) -> object:
        """Return a value that changes when the dataset moves. It needs no decryption, unlike the location."""
        return [(record.location, record.sealed_location) for record in self._phases[-1].datasets[index : index + 1]]

    def open_dataset(self, index: int) -> Dataset:
        if index >= len(self._phases[-1].datasets):
            raise UserError(f"this copy of the log has no dataset with {index=} yet")
        record = self._phases[-1].datasets[index]
        if (key := (location := self.keyring.get_location(record), record.digest)) not in self._datasets:
            dataset = Dataset.open(location, self._cache_directory)
            if dataset.digest != record.digest:
                raise UserError(f"dataset {dataset.location} has changed since it was added to the run")
            self._datasets[key] = dataset
        return self._datasets[key]
