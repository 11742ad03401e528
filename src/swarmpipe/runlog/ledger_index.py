"""The totals of every node after every entry, so that a statement needs no replay of the log.

The index is a cache in the archive, written with each snapshot of the state. It has a frame of the changed nodes for
each entry that affects credit, and a frame of all nodes whenever enough of those have accumulated.
"""

from collections.abc import Iterable, Iterator

import msgspec

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runlog import entries
from swarmpipe.runlog.credit.balance import UNVERIFIED_REASONS, Balance, sum_credit
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive, IndexRow

MIN_CHANGE_BYTES = 2 << 20  # between two frames of all nodes; a statement decodes that much for each end of its period

CreditEntry = (
    entries.StepSaved
    | entries.NodesAdmitted
    | entries.NodesFlagged
    | entries.FlagOverturned
    | entries.CreditCompensated
    | entries.AuditsRecorded
    | entries.RunRestored
    | entries.RunFinished
)


class Totals(msgspec.Struct, frozen=True, array_like=True, gc=False):
    final_hops: int = 0
    final_audits: int = 0
    pending: int = 0
    void: int = 0
    refused: int = 0
    unverified: int = 0
    compensation: int = 0
    is_flagged: bool = False

    @property
    def final(self) -> int:
        return self.final_hops + self.final_audits


class Frame(msgspec.Struct, frozen=True, array_like=True):
    entry_index: int
    step: int  # the latest saved one
    totals: dict[int, Totals]  # by node id
    unix_time: float | None = None  # if the entry saved the step


class Save(msgspec.Struct, frozen=True, array_like=True, gc=False):
    entry_index: int
    step: int
    unix_time: float


def compute_totals(balance: Balance) -> Totals:
    return Totals(
        balance.final_hop_credit,
        balance.final_audit_credit,
        balance.stake + sum_credit(balance.pending_lots[: balance.matured_count]),
        balance.sum_void_credit() if balance.void_lots else 0,
        sum(balance.refused_hops.values()),
        balance.sum_void_credit(UNVERIFIED_REASONS) if balance.void_lots else 0,
        balance.compensation,
        balance.is_flagged,
    )


def create_frame(state: RunState, entry: entries.Entry) -> Frame | None:
    """Return the frame of the entry that state has just applied, if it can affect credit."""
    if not isinstance(entry, CreditEntry):
        return None
    ledger, unix_time = state.ledger, entry.unix_time if isinstance(entry, entries.StepSaved) else None
    node_ids = ledger.entry_ids if unix_time is None else ledger.last_step_ids
    if isinstance(entry, entries.NodesAdmitted):
        node_ids = {node.node_id for node in entry.nodes}
    totals = {node_id: compute_totals(ledger.get_balance(node_id)) for node_id in node_ids}
    return Frame(state.entry_count - 1, state.step, totals, unix_time)


class LedgerIndex:
    """Reads the archive's frames of the entries before stored_count, and recent_frames for the later ones."""

    def __init__(self, archive: Archive, stored_count: int = 0) -> None:
        self.archive = archive
        self.stored_count = stored_count
        self.recent_frames: list[Frame] = []

    def list_saves(self) -> list[Save]:
        rows = self.archive.read_index_rows("saves", 0, self.stored_count)
        return [save for data in rows for save in decode(data, list[Save])] + _list_saves(self.recent_frames)

    def iterate_frames(self, start: int, stop: int) -> Iterator[Frame]:
        for data in self.archive.read_index_rows("changes", start, min(stop, self.stored_count)):
            yield decode(data, Frame)
        yield from (frame for frame in self.recent_frames if start <= frame.entry_index < stop)

    def load_totals(self, entry_count: int) -> dict[int, Totals]:
        """Return the totals of each admitted node after the first entry_count entries."""
        start, data = self.archive.find_index_row("totals", min(entry_count, self.stored_count)) or (-1, b"")
        totals = decode(data, dict[int, Totals]) if data else {}
        for frame in self.iterate_frames(start + 1, entry_count):
            totals.update(frame.totals)
        return totals

    def create_rows(self, entry_count: int) -> Iterator[IndexRow]:
        """Yield the rows that extend the stored index to entry_count entries."""
        yield "saves", entry_count - 1, encode(_list_saves(self.recent_frames))
        start, data = self.archive.find_index_row("totals", self.stored_count) or (-1, b"")
        byte_count = sum(map(len, self.archive.read_index_rows("changes", start + 1, self.stored_count)))
        totals = None
        for frame in self.recent_frames:
            yield "changes", frame.entry_index, (changes := encode(frame))
            byte_count += len(changes)
            if totals is not None:
                totals.update(frame.totals)
            if byte_count >= max(MIN_CHANGE_BYTES, len(data)):
                totals = self.load_totals(frame.entry_index + 1) if totals is None else totals
                yield "totals", frame.entry_index, (data := encode(totals))
                byte_count = 0


def _list_saves(frames: Iterable[Frame]) -> list[Save]:
    return [Save(frame.entry_index, frame.step, frame.unix_time) for frame in frames if frame.unix_time is not None]
