"""Which supervisor hosts are live, as one coordinator observes them."""

from collections.abc import Iterable
from dataclasses import dataclass

from swarmpipe.protocol.contact import Contact, get_supervisor_host_index

MAX_SILENT_POLL_COUNT = 6


@dataclass
class _LiveHost:
    contact: Contact
    generation: int = 0  # of its key
    silent_poll_count: int = 0


class HostTable:
    """Silence is counted in the observer's polls of the log, so a stall of the observer or of etcd drops no host."""

    def __init__(self, logged_contacts: Iterable[Contact], extra_poll_count: int = 0) -> None:
        self._max_poll_count = MAX_SILENT_POLL_COUNT + extra_poll_count
        self._hosts = {contact.node_id: _LiveHost(contact) for contact in logged_contacts}

    def find_rejection(self, node_id: int, generation: int) -> str:
        """Of two running directories with one index, the one that was created later serves."""
        if (host := self._hosts.get(node_id)) and generation < host.generation:
            return (
                f"a newer supervisor directory with index={get_supervisor_host_index(node_id)} is running at "
                f"{host.contact.host}:{host.contact.port}; create this one again with another --index"
            )
        return ""

    def record_announcement(self, contact: Contact, generation: int) -> None:
        if not self.find_rejection(contact.node_id, generation):
            self._hosts[contact.node_id] = _LiveHost(contact, generation)

    def record_poll(self) -> None:
        for node_id, host in list(self._hosts.items()):
            host.silent_poll_count += 1
            if host.silent_poll_count > self._max_poll_count:
                del self._hosts[node_id]

    def list_contacts(self) -> list[Contact]:
        return [self._hosts[node_id].contact for node_id in sorted(self._hosts, reverse=True)]
