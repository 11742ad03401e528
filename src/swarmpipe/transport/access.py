"""Decides which certificates may connect, and which messages an excluded worker may send. No I/O."""

from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.transport.certificates import Peer

# With these, a worker can answer its open audits, and learns its credit. Its replies are never refused.
# Its requests for an incarnation, its ledger and an appeal are signed and sent without a certificate.
EXCLUDED_SENDER_MESSAGES = frozenset(
    {"Register", "GetCredit", "FetchCheckedStep", "KeepAttached", "ProbeReachability", "AddSubflows"}
)


class AccessControl:
    def __init__(self) -> None:
        self.access_list = AccessList()
        self.excluded_ids: frozenset[int] = frozenset()

    def update_list(self, access_list: AccessList) -> bool:
        """Return whether access_list is newer than the current one, and has replaced it."""
        if access_list.entry_count <= self.access_list.entry_count:
            return False
        self.excluded_ids, self.access_list = frozenset(unpack_ids(access_list.excluded_ids)), access_list
        return True

    def find_retirement(self, peer: Peer) -> str:
        """Return why the peer may have no connection, or ""."""
        is_old = peer.generation < self.access_list.key_generations.get(peer.node_id, 0)
        if is_old and peer.public_key != self.access_list.kept_keys.get(peer.node_id):
            return f"the key of {peer.role} {peer.node_id} with generation={peer.generation} is retired"
        return ""

    def find_exclusion(self, peer: Peer, message_name: str) -> str:
        """Return why the peer may not send this message, or ""."""
        if peer.node_id in self.excluded_ids and message_name not in EXCLUDED_SENDER_MESSAGES:
            return f"node {peer.node_id} is flagged or revoked, and may not send {message_name}"
        return ""
