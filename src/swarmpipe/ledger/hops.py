"""One row per credited hop, streamed from an archive."""

import functools
from collections.abc import Iterator
from itertools import islice
from typing import Literal

import msgspec

from swarmpipe.ledger.statements import WHOLE_RUN, Period, Statements
from swarmpipe.runlog.credit.accounting import is_delivered, list_hop_prices
from swarmpipe.runlog.credit.balance import CreditState, VoidReason
from swarmpipe.runlog.entries import PRICE_SCALE
from swarmpipe.runlog.replica import apply_entry, iterate_entries
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive

CACHED_NODE_COUNT = 1 << 16  # More than work in one step.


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


def iterate_hops(archive: Archive, period: Period = WHOLE_RUN) -> Iterator[HopRow]:
    """Yield the hops saved in period, in log order, with their states at its end.

    A first pass finds the states, so that the hops are never all in memory.
    """
    state: RunState | None = None
    passes: set[tuple[int, int]] = set()
    entry_count = None if period == WHOLE_RUN else Statements(archive).find_entries(period).stop
    for entry, records in islice(iterate_entries(archive), entry_count):
        state = apply_entry(state, entry, records)
        passes.update(state.ledger.entry_passes)
    if state is None:
        return
    read_balance = state.ledger.read_balance

    @functools.lru_cache(CACHED_NODE_COUNT)
    def read_states(node_id: int) -> tuple[dict[int, CreditState], dict[int, VoidReason]]:
        balance = read_balance(node_id)
        return balance.get_unfinalized_states(), balance.get_void_reasons()

    for _, records in islice(iterate_entries(archive), state.entry_count):
        for record in records:
            for work, price in list_hop_prices(record) if record.step >= period.first_step else ():
                states, reasons = read_states(work.node_id)
                for update in work.updates if is_delivered(work) else ():
                    credit_state = states.get(update.sequence, "final")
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
                            reasons.get(update.sequence, ""),
                        )
