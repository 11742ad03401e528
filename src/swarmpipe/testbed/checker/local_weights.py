"""Follows the updates that each honest worker has submitted, and that it has neither dropped nor seen resolved."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from swarmpipe.checker.events import Event
from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.config.run import RunConfig
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog.entries import StageRecord


class Resolution(NamedTuple):
    """After step, a node's updates up to sequence are resolved."""

    step: int
    sequence: int


class LocalWeightRules:
    def __init__(self, config: RunConfig, findings: Findings) -> None:
        self._config = config
        self._findings = findings
        self._resolutions: dict[int, list[Resolution]] = {}  # by node id
        self._flagged_ids: dict[int, frozenset[int]] = {}  # when each step was saved

    def add_step(self, step: int, records: Sequence[StageRecord], flagged_ids: set[int]) -> None:
        self._flagged_ids[step] = frozenset(flagged_ids)
        for work in (work for record in records for work in record.work + record.abandoned_work):
            resolutions = self._resolutions.setdefault(work.node_id, [Resolution(-1, -1)])
            resolutions.append(Resolution(step, max(resolutions[-1].sequence, work.resolved_sequence)))

    def check_worker(self, events: Iterable[Event]) -> None:
        """Verify the held updates at the first pass with the weights of each step. Call it after the last step."""
        held: dict[int, Event] = {}
        dropped_sequences: set[int] = set()  # a drop can be recorded before its update
        for event in events:
            if event.event == "started":
                held, dropped_sequences = {}, set()
            elif event.event == "synced":  # An update that waited for the disk can be submitted after its drop.
                held = {}
            elif event.event == "update_lodged":
                held[event.sequence] = event
            elif event.event == "updates_dropped":
                dropped_sequences.update(event.sequences)
            elif event.weights_step in self._flagged_ids:
                resolutions = reversed(self._resolutions.get(event.node_id, ()))
                if latest := next((item for item in resolutions if item.step <= event.weights_step), None):
                    held = {key: item for key, item in held.items() if key > latest.sequence}
                held = {key: item for key, item in held.items() if key not in dropped_sequences}
                self._check_updates(event, list(held.values()))

    def _check_updates(self, event: Event, updates: Sequence[Event]) -> None:
        subject = f"the local weights of node {event.node_id} at step {event.weights_step}"
        if len(updates) > self._config.max_unsaved_updates:
            self._findings.add_violation(Promise.STALENESS, f"{subject} hold {len(updates)} unsaved updates")
        for update in updates:
            if event.weights_step - update.version > self._config.pipeline.max_staleness:
                self._findings.add_violation(Promise.STALENESS, f"{subject} hold an update of version={update.version}")
            if not self._flagged_ids[event.weights_step].isdisjoint(unpack_ids(bytes.fromhex(update.dependencies))):
                self._findings.add_violation(
                    Promise.CREDIT_AND_EXCLUSION, f"{subject} hold update {update.sequence}, which has a flagged source"
                )
