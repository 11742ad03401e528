"""The totals of every node after every entry, so that a statement needs no replay of the log.

The index is a cache in the archive, written with each snapshot of the state. It has a frame of the changed nodes for
each entry that affects credit, and a frame of all nodes whenever enough of those have accumulated.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

import msgspec

from swarmpipe.ledger.transfers import Totals, Transfer
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive, DamagedArchiveError, IndexRow

Result = TypeVar("Result")

INDEX_KINDS = ("saves", "changes", "pages")
# A frame of all nodes follows this many bytes of changes, which a statement decodes for each end of its period.
MIN_CHANGE_BYTES, CHANGE_BYTES_PER_NODE = 2 << 20, 32
PAGE_NODE_COUNT = 4096  # A frame of all nodes is a list of pages, so that no call of the codec holds the GIL for long.


class Frame(msgspec.Struct, frozen=True, array_like=True):
    entry_index: int
    step: int  # the latest saved one
    totals: dict[int, Totals]  # by node id
    unix_time: float | None = None  # if the entry saved the step
    transfers: list[Transfer] = []  # those with a reason


class Save(msgspec.Struct, frozen=True, array_like=True, gc=False):
    entry_index: int
    step: int
    unix_time: float


def create_frame(state: RunState, entry: entries.Entry) -> Frame | None:
    """Return the frame of the entry that state has just applied, if it saved a step or affected credit."""
    ledger, unix_time = state.ledger, entry.unix_time if isinstance(entry, entries.StepSaved) else None
    node_ids = [n.node_id for n in entry.nodes] if isinstance(entry, entries.NodesAdmitted) else ledger.previous_totals
    totals = {node_id: ledger.get_balance(node_id).totals for node_id in node_ids}
    if not totals and unix_time is None:
        return None
    transfers = [transfer for transfer in ledger.entry_transfers if transfer.reason]
    return Frame(state.entry_count - 1, state.step, totals, unix_time, transfers)


class LedgerIndex:
    """Reads the archive's frames of the entries before stored_count, and recent_frames for the later ones.

    If a stored row is damaged, replay_frames computes the frames of a number of entries from the log instead.
    """

    def __init__(
        self, archive: Archive, stored_count: int = 0, replay_frames: Callable[[int], list[Frame]] | None = None
    ) -> None:
        self.archive = archive
        self.stored_count = stored_count
        self.recent_frames: list[Frame] = []
        self._replay_frames = replay_frames

    def list_saves(self) -> list[Save]:
        rows = self._read_rows(lambda: self.archive.read_index_rows("saves", 0, self.stored_count))
        saves = {
            save.step: save for data in rows for save in decode(data, list[Save])
        }  # Two writers' rows can overlap.
        return list(saves.values()) + _list_saves(self.recent_frames)

    def iterate_frames(self, start: int, stop: int) -> Iterator[Frame]:
        for data in self._read_rows(
            lambda: self.archive.read_index_rows("changes", start, min(stop, self.stored_count))
        ):
            yield decode(data, Frame)
        yield from (frame for frame in self.recent_frames if start <= frame.entry_index < stop)

    def load_totals(self, entry_count: int) -> dict[int, Totals]:
        """Return the totals of each admitted node after the first entry_count entries."""
        totals = {}
        for page in self._create_pages(entry_count).values():
            totals.update(decode(page, dict[int, Totals]))
        return totals

    def create_rows(self, entry_count: int, node_count: int) -> Iterator[IndexRow]:
        """Yield the rows that extend the stored index to entry_count entries."""
        if saves := _list_saves(self.recent_frames):  # If stored_count == entry_count, this row exists already.
            yield "saves", entry_count - 1, encode(saves)
        for frame in self.recent_frames:
            yield "changes", frame.entry_index, encode(frame)
        if self.archive.measure_index_rows("pages") >= max(MIN_CHANGE_BYTES, CHANGE_BYTES_PER_NODE * node_count):
            with contextlib.suppress(DamagedArchiveError):  # Readers replay the log until the index is rebuilt.
                yield "pages", entry_count - 1, encode(self._create_pages(entry_count))

    def replace_rows(self, entry_count: int, node_count: int) -> None:
        """Replace the stored rows from stored_count to entry_count with those of recent_frames."""
        rows = list(self.create_rows(entry_count, node_count))
        self.archive.replace_index_rows(INDEX_KINDS, self.stored_count, entry_count, rows)

    def _read_rows(self, read: Callable[[], Result]) -> Result:
        try:
            return read()
        except DamagedArchiveError:
            if self._replay_frames is None:
                raise
        self.recent_frames[:0] = self._replay_frames(self.stored_count)
        self.stored_count = 0
        return read()

    def _create_pages(self, entry_count: int) -> dict[int, bytes]:
        row = self._read_rows(lambda: self.archive.find_index_row("pages", min(entry_count, self.stored_count)))
        start, data = row or (-1, b"")
        pages = decode(data, dict[int, bytes]) if data else {}
        changes = {}
        for frame in self.iterate_frames(start + 1, entry_count):
            changes.update(frame.totals)
        for index, node_ids in itertools.groupby(sorted(changes), lambda node_id: node_id // PAGE_NODE_COUNT):
            page = decode(pages[index], dict[int, Totals]) if index in pages else {}
            pages[index] = encode(page | {node_id: changes[node_id] for node_id in node_ids})
        return pages


def _list_saves(frames: Iterable[Frame]) -> list[Save]:
    return [Save(frame.entry_index, frame.step, frame.unix_time) for frame in frames if frame.unix_time is not None]
