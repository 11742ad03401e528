"""The dataset, epoch and batch of each exported hop. The log has one numbering for all datasets and shapes."""

import functools
from collections.abc import Callable, Iterable, Iterator

import msgspec

from swarmpipe.data.dataset import Dataset
from swarmpipe.data.locations import LocationKeyring
from swarmpipe.data.mixture import Mixture, get_dataset_index
from swarmpipe.reports.hops import HopRow
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError, UserError

CACHED_BATCH_COUNT = 1 << 16  # Every stage saves a batch within a few steps.

BatchLocator = Callable[[int], tuple[int | None, int | None]]
LocationReader = Callable[[], tuple[str, LocationKeyring]]  # the first dataset's location, and the others' credentials


class LocatedHopRow(HopRow, gc=False):
    """epoch and batch_index count within the dataset. They are None if they need a dataset that cannot be read."""

    epoch: int | None  # type: ignore[assignment]
    batch_index: int | None  # type: ignore[assignment]
    dataset_index: int = 0  # in the mix
    batch_id: int = 0  # unique in the run


def locate_hops(
    rows: Iterable[HopRow], state: RunState, read_locations: LocationReader, report: Callable[[str], None]
) -> Iterator[LocatedHopRow]:
    """Only a mix or a changed shape needs the datasets."""
    locate_in_dataset = _create_locator(state, read_locations, report)

    @functools.lru_cache(CACHED_BATCH_COUNT)
    def locate_batch(batch_id: int) -> tuple[int | None, int | None, int]:
        return *locate_in_dataset(batch_id), get_dataset_index(state.data_phases, batch_id)

    for row in rows:
        run_epoch, run_index, *values = msgspec.structs.astuple(row)
        epoch, batch_index, index = locate_batch(batch_id := run_epoch * state.batches_per_epoch + run_index)
        yield LocatedHopRow(epoch, batch_index, *values, dataset_index=index, batch_id=batch_id)  # type: ignore[misc]


def _create_locator(state: RunState, read_locations: LocationReader, report: Callable[[str], None]) -> BatchLocator:
    phases = state.data_phases
    shapes = {(phase.sequence_length, phase.microbatch_size) for phase in phases}
    if len(shapes) == 1 and len(phases[-1].datasets) == 1:
        return lambda batch_id: divmod(batch_id, state.batches_per_epoch)
    try:
        first_location, keyring = read_locations()
        if (first := Dataset.open(first_location)).digest != state.dataset_digest:
            raise UserError(f"dataset {first.location} has changed since the run was created")
        mixture = Mixture(first, state.config, phases, keyring=keyring)
        for index in range(len(phases[-1].datasets)):
            mixture.open_dataset(index)
    except (UserError, UnavailableError, OSError) as error:
        report(f"epoch and batch_index are empty, because they need the run's datasets: {error}")
        return lambda _: (None, None)
    return mixture.locate_batch
