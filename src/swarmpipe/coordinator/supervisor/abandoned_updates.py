"""Keeps the submitted updates of ended sessions until the log counts their hops as refused."""

from collections.abc import Iterable, Mapping

from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.protocol.work import UpdateHeader
from swarmpipe.runlog.entries import NodeWork, StageRecord


def count_hops(headers: Iterable[UpdateHeader]) -> int:
    return sum(len(header.batch_ids) for header in headers)


class AbandonedUpdates:
    """A worker can submit them again in a new session, so they are refused only once they are stale."""

    def __init__(self, stage: StageEnvironment, members: Mapping[int, Member]) -> None:
        self.stale_work: list[NodeWork] = []  # at the start of the latest round
        self._stage = stage
        self._members = members
        self._headers: dict[int, dict[int, UpdateHeader]] = {}  # by node id and sequence
        self._submitted_keys: set[tuple[int, int]] = set()  # of the members' updates at the start of the latest round

    def add_session(self, member: Member) -> None:
        if headers := sorted(self._merge_headers(member.node_id, member).items()):
            self._headers[member.node_id] = dict(headers[-2 * self._stage.config.max_unsaved_updates :])

    def count_unsaved_hops(self) -> dict[int, int]:
        """Return by node id the unresolved hops of current and ended sessions."""
        members = self._members
        node_ids = self._headers.keys() | {key for key, member in members.items() if member.submitted}
        return {key: count_hops(self._merge_headers(key, members.get(key)).values()) for key in sorted(node_ids)}

    def handle_round_started(self) -> None:
        """A refusal resolves all earlier sequences, so it waits for the node's earlier submitted updates."""
        stage, self.stale_work = self._stage, []
        self._submitted_keys = {(key, sequence) for key, item in self._members.items() for sequence in item.submitted}
        self._remove_updates(self._submitted_keys)
        for node_id, headers in self._headers.items():
            member, sequence = self._members.get(node_id), max(headers)
            version = max(header.version for header in headers.values())
            is_stale = stage.state.find_refusal(stage.stage_index, version, [], set()) == "stale"
            if is_stale and not (member and min(member.submitted, default=sequence) < sequence):
                self.stale_work.append(NodeWork(node_id, sequence, [], 0.0, {"stale": count_hops(headers.values())}))

    def handle_step_saved(self, record: StageRecord) -> None:
        """A round also resolves the updates of the sessions that ended after its start."""
        ledger, refused_ids = self._stage.state.ledger, {work.node_id for work in record.abandoned_work}
        self._remove_updates(
            [
                (node_id, sequence)
                for node_id, headers in self._headers.items()
                for sequence in filter(ledger.get_balance(node_id).is_resolved, headers)
                if node_id in refused_ids or (node_id, sequence) in self._submitted_keys
            ]
        )

    def _merge_headers(self, node_id: int, member: Member | None) -> dict[int, UpdateHeader]:
        submitted = {sequence: update.header for sequence, update in member.submitted.items()} if member else {}
        return self._headers.get(node_id, {}) | submitted

    def _remove_updates(self, keys: Iterable[tuple[int, int]]) -> None:
        for node_id, sequence in keys:
            self._headers.get(node_id, {}).pop(sequence, None)
        self._headers = {node_id: headers for node_id, headers in self._headers.items() if headers}
