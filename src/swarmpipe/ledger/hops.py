"""One row per credited hop, streamed from an archive."""

from collections.abc import Iterator
from itertools import islice
from typing import Literal

import msgspec

from swarmpipe.ledger.statements import WHOLE_RUN, Period, Statements, require_period
from swarmpipe.runlog.credit.accounting import is_delivered
from swarmpipe.runlog.credit.balance import CreditState
from swarmpipe.runlog.entries import PRICE_SCALE, AuditsRecorded, CheckClosed, CheckOpened
from swarmpipe.runlog.replica import apply_entry, iterate_entries
from swarmpipe.runlog.state import RunState
from swarmpipe.storage.archive import Archive


class HopRow(msgspec.Struct, gc=False):
    epoch: int
    batch_index: int
    stage_index: int
    node_id: int
    step: int
    state: CreditState
    verification: Literal["replayed", "sampled"]  # "replayed" has a passed audit on record
    sequence: int  # of the local update that contains the hop
    credit: float = 1.0  # the price of its stage
    void_reason: str = ""


def iterate_hops(archive: Archive, period: Period = WHOLE_RUN) -> Iterator[HopRow]:
    """Yield the hops saved in period, in log order, with their states at its end.

    A first pass finds the states, so that the hops are never all in memory.
    """
    state: RunState | None = None
    passes: set[tuple[int, int]] = set()
    open_sequences: dict[tuple[int, bytes], int] = {}
    entry_count = None if period == WHOLE_RUN else Statements(archive).find_entries(period).stop
    for entry, records in islice(iterate_entries(archive), entry_count):
        state = apply_entry(state, entry, records)
        outcomes = [entry.audits] if isinstance(entry, AuditsRecorded) else [record.audits for record in records]
        passes.update((item.node_id, item.sequence) for audits in outcomes for item in audits.passes)
        for event in (event for audits in outcomes for event in audits.checks):
            if isinstance(event, CheckOpened):
                open_sequences[event.node_id, event.check_id] = event.sequence
            elif isinstance(event, CheckClosed):
                sequence = open_sequences.pop((event.node_id, event.check_id), -1)
                if event.outcome == "passed":
                    passes.add((event.node_id, sequence))
    state = require_period(state, period)
    states = {node_id: balance.get_unfinalized_states() for node_id, balance in state.ledger.balances.items()}
    reasons = {node_id: balance.get_void_reasons() for node_id, balance in state.ledger.balances.items()}
    for _, records in islice(iterate_entries(archive), state.entry_count):
        for record in records:
            for work in filter(is_delivered, record.work if record.step >= period.first_step else ()):
                for update in work.updates:
                    credit_state = states[work.node_id].get(update.sequence, "final")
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
                            record.audits.hop_price / PRICE_SCALE,
                            reasons[work.node_id].get(update.sequence, ""),
                        )
