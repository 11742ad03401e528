"""Which coordinators and supervisor hosts hear each other and the referees directly, as one of them observes it."""

import statistics
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from swarmpipe.coordinator.leader.reachability import Assignment
from swarmpipe.protocol.contact import FIRST_COORDINATOR_ID, Contact, get_supervisor_host_index
from swarmpipe.runlog.messages import AnnouncePresence


@dataclass
class _Peer:
    contact: Contact
    generation: int = 0  # of its key
    silent_indices: Collection[int] = ()  # the processes that it does not hear
    clock_offset_s: float | None = None  # its Unix time minus the observer's monotonic time
    referee_links: dict[int, bool] = field(default_factory=dict)
    silent_poll_count: int = 0


class LinkTable:
    """Processes are identified by their values in supervisor_indices.

    Silence is counted in the observer's polls of the log, so a stall of the observer or of etcd drops no process.
    """

    def __init__(self, own_contact: Contact, max_poll_count: int) -> None:
        self._own_contact = own_contact
        self._own_index = own_contact.node_id - FIRST_COORDINATOR_ID
        self._max_poll_count = max_poll_count
        self._peers: dict[int, _Peer] = {}
        self._own_referee_links: dict[int, bool] = {}

    def create_presence(
        self, unix_time: float, redirects: dict[int, int], referee_links: dict[int, bool]
    ) -> AnnouncePresence:
        """A peer is announced as silent after twice the timeout, so its failure never looks like a broken link."""
        indices = [index for index, peer in self._peers.items() if peer.silent_poll_count > 2 * self._max_poll_count]
        self._own_referee_links = referee_links
        return AnnouncePresence(self._own_contact, indices, unix_time, redirects, referee_links)

    def record_presence(self, message: AnnouncePresence, generation: int, now: float) -> None:
        if not self.find_rejection(message.contact.node_id, generation):
            peer = _Peer(
                message.contact, generation, message.silent_indices, message.unix_time - now, message.referee_links
            )
            self._peers[message.contact.node_id - FIRST_COORDINATOR_ID] = peer

    def record_poll(self, logged_contacts: Iterable[Contact]) -> None:
        """A process that the log names starts as heard."""
        for contact in logged_contacts:
            if contact.node_id != self._own_contact.node_id:
                self._peers.setdefault(contact.node_id - FIRST_COORDINATOR_ID, _Peer(contact))
        for peer in self._peers.values():
            peer.silent_poll_count += 1

    def find_rejection(self, node_id: int, generation: int) -> str:
        """Of two running directories with one index, the one that was created later serves."""
        if (peer := self._get_live_peers().get(node_id - FIRST_COORDINATOR_ID)) and generation < peer.generation:
            return (
                f"a newer supervisor directory with index={get_supervisor_host_index(node_id)} is running at "
                f"{peer.contact.host}:{peer.contact.port}; create this one again with another --index"
            )
        return ""

    def list_contacts(self) -> dict[int, Contact]:
        """Return by index the other processes that the observer hears."""
        return {index: peer.contact for index, peer in self._get_live_peers().items()}

    def select_connected(self, indices: Iterable[int]) -> list[int]:
        """Return the observer, and each of indices that has links in both directions with all that precede it there."""
        peers, selected = self._get_live_peers(), [self._own_index]

        def is_heard(sender: int, receiver: int) -> bool:
            return receiver == self._own_index or sender not in peers[receiver].silent_indices

        for index in indices:
            if index in peers and all(is_heard(index, other) and is_heard(other, index) for other in selected):
                selected.append(index)
        return selected

    def find_unlinked_assignments(self) -> set[Assignment]:
        """Return the assignments whose process reaches no referee of the stage, although another process does."""
        links = {index: peer.referee_links for index, peer in self._get_live_peers().items()}
        links[self._own_index] = self._own_referee_links
        return {
            (stage_index, index)
            for index, stage_links in links.items()
            for stage_index, is_linked in stage_links.items()
            if not is_linked and any(other.get(stage_index) for other in links.values())
        }

    def estimate_unix_time(self, own_unix_time: float, now: float) -> float:
        """Return the median of the lab's clocks. Of two, it is the earlier, which cannot close a payout period."""
        offsets_s = [peer.clock_offset_s for peer in self._get_live_peers().values()]
        return statistics.median_low([own_unix_time, *(now + offset for offset in offsets_s if offset is not None)])

    def _get_live_peers(self) -> dict[int, _Peer]:
        return {index: peer for index, peer in self._peers.items() if peer.silent_poll_count <= self._max_poll_count}
