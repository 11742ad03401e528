"""One row per credited hop or per transfer, streamed from an archive."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import Literal

import msgspec

from swarmpipe.ledger.prices import PRICE_SCALE
from swarmpipe.ledger.transfers import CreditState, Transfer
from swarmpipe.reports.statements import WHOLE_RUN, Period, Statements, iterate_states
from swarmpipe.runlog.credit import is_delivered, list_hop_prices
from swarmpipe.runlog.replica import iterate_entries
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive

FINAL_STATE: tuple[CreditState, str] = "final", ""


class HopRow(msgspec.Struct, gc=False):
    epoch: int
    batch_index: int
    stage_index: int
    node_id: int
    step: int
    state: CreditState
    verification: Literal["replayed", "sampled"]  # "replayed" has a passed audit on record
    sequence: int  # of the local update that contains the hop
    credit: float = 1.0  # the price of its stage, or less for a partial contribution
    void_reason: str = ""


class TransferRow(msgspec.Struct, gc=False):
    entry_index: int
    step: int  # the latest saved one
    node_id: int
    source: CreditState
    target: CreditState
    credit: int
    reason: str


class UpdateStates:
    """The state and the void reason of each update: those of its latest transfer."""

    def __init__(self) -> None:
        self._states: defaultdict[int, dict[int, tuple[CreditState, str]]] = defaultdict(dict)  # omits final updates

    def apply_transfers(self, transfers: Iterable[Transfer]) -> None:
        for transfer in transfers:
            states, target = self._states[transfer.node_id], transfer.target
            if target == "final":
                for sequence in transfer.sequences:
                    states.pop(sequence, None)
            else:
                is_void = target in ("void", "unverified")
                state: tuple[CreditState, str] = ("void", transfer.reason) if is_void else (target, "")
                states.update(dict.fromkeys(transfer.sequences, state))

    def get_state(self, node_id: int, sequence: int) -> tuple[CreditState, str]:
        return self._states[node_id].get(sequence, FINAL_STATE)


def iterate_transfers(archive: Archive, period: Period, start: RunState | None = None) -> Iterator[TransferRow]:
    """start is a state before period, which this mutates."""
    indices, offset = Statements(archive).find_entries(period), start.entry_count if start else 0
    for state in islice(iterate_states(archive, start), indices.start - offset, indices.stop - offset):
        for item in state.ledger.entry_transfers:
            index, credit = state.entry_count - 1, item.credit
            yield TransferRow(index, state.step, item.node_id, item.source, item.target, credit, item.reason)


def iterate_hops(archive: Archive, period: Period = WHOLE_RUN, start: RunState | None = None) -> Iterator[HopRow]:
    """Yield the hops saved in period, in log order, with their states at its end.

    A first pass finds the states, so that the hops are never all in memory. It mutates start, a state from before any
    audit of the period's updates.
    """
    state = start
    update_states, passes = UpdateStates(), set[tuple[int, int]]()
    indices = range(archive.count_entries()) if period == WHOLE_RUN else Statements(archive).find_entries(period)
    for state in islice(iterate_states(archive, start), indices.stop - (start.entry_count if start else 0)):
        if state.entry_count > indices.start:
            update_states.apply_transfers(state.ledger.entry_transfers)
        passes.update(state.ledger.entry_passes)
    if state is None:
        return
    for _, records in islice(iterate_entries(archive, indices.start), len(indices)):
        for record in records:
            for work, price in list_hop_prices(record):
                for update in work.updates if is_delivered(work) else ():
                    credit_state, void_reason = update_states.get_state(work.node_id, update.sequence)
                    is_replayed = (work.node_id, update.sequence) in passes
                    for batch_id in update.batch_ids:
                        yield HopRow(
                            *divmod(batch_id, state.batches_per_epoch),
                            record.stage_index,
                            work.node_id,
                            record.step,
                            credit_state,
                            "replayed" if is_replayed else "sampled",
                            update.sequence,
                            price / PRICE_SCALE,
                            void_reason,
                        )
