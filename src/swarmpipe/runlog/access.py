"""Derives the access list from the log, and gives it to a lab process's endpoint and to the relays."""

import asyncio
import contextlib
from collections.abc import Sequence

from swarmpipe.protocol.access import AccessList
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import LogReplica
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.endpoint import Endpoint

RELAY_UPDATE_INTERVAL_S = 1.0
RELAY_UPDATE_TIMEOUT_S = 10.0

AccessEntry = (
    entries.NodesFlagged
    | entries.NodesConvicted
    | entries.FlagOverturned
    | entries.InviteRevoked
    | entries.AccountRevoked
    | entries.NodeRemoved
    | entries.KeysRetired
    | entries.RunRestored
    | entries.StateStored  # A replica that has started from that state has skipped the earlier ones.
)


class AccessListBuilder:
    """The scan for revoked nodes reads every node, so only a further revocation repeats it."""

    def __init__(self) -> None:
        self._revoked_invite_ids: set[bytes] = set()
        self._revoked_ids: set[int] = set()

    def create_list(self, state: RunState) -> AccessList:
        if state.revoked_invite_ids != self._revoked_invite_ids:
            self._revoked_invite_ids = set(state.revoked_invite_ids)
            nodes = map(state.nodes.read_value, state.nodes)
            self._revoked_ids = {node.node_id for node in nodes if node.invite_id in state.revoked_invite_ids}
        excluded_ids = pack_ids(self._revoked_ids.union(state.flags, state.convictions, state.removed_node_ids))
        return AccessList(state.entry_count, excluded_ids, dict(state.key_generations), dict(state.kept_keys))


def follow_access_list(replica: LogReplica, endpoint: Endpoint) -> None:
    """Apply the archived exclusions now, and each later one before the listeners that are added after this call."""
    builder = AccessListBuilder()

    def update_endpoint() -> None:
        if replica.state is not None:
            endpoint.set_access_list(builder.create_list(replica.state))

    def handle_entry(entry: entries.Entry, records: Sequence[entries.StageRecord]) -> None:
        if isinstance(entry, AccessEntry):
            update_endpoint()

    replica.listeners.append(handle_entry)
    update_endpoint()


async def update_relay(endpoint: Endpoint, relay: Contact) -> None:
    """Repeat the list until cancelled, since a relay stores nothing and may restart at any time."""
    while True:
        with contextlib.suppress(UnavailableError):
            await endpoint.call(relay, endpoint.access.access_list, type(None), RELAY_UPDATE_TIMEOUT_S)
        await asyncio.sleep(RELAY_UPDATE_INTERVAL_S)
