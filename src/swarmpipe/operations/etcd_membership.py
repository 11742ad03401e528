"""Gives the etcd member of a lost coordinator a new id."""

import asyncio
from collections.abc import Sequence

from swarmpipe.operations.etcd_files import get_client_url, get_peer_url
from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.storage.etcd_client import EtcdClient, EtcdTls

# Long enough that the client's hedged copies, which a membership change must not get, are rare.
MEMBERSHIP_TIMEOUT_S = 20.0


async def list_other_members(coordinators: Sequence[Contact], index: int, tls: EtcdTls) -> list[int]:
    """Return the indices of the members that answer. Raises UserError if that of coordinator index does."""
    is_running = await asyncio.gather(*(_probe_member(contact, tls) for contact in coordinators))
    if is_running[index]:
        raise UserError(
            f"the etcd member of coordinator {index} answers at {get_client_url(coordinators[index])}, so it needs no "
            "replacement; to replace it anyway, first stop it and its coordinator for good"
        )
    return [i for i in range(len(coordinators)) if is_running[i]]


async def replace_etcd_member(
    coordinators: Sequence[Contact], index: int, tls: EtcdTls, running_indices: Sequence[int]
) -> list[int]:
    """Remove the member of coordinator index, and add a new one. Return the indices of all members afterwards."""
    indices = {get_peer_url(contact): i for i, contact in enumerate(coordinators)}
    client = EtcdClient([get_client_url(contact) for i, contact in enumerate(coordinators) if i != index], tls)
    try:
        await client.call("kv/range", {"key": b"quorum"}, MEMBERSHIP_TIMEOUT_S)  # The member list alone may be stale.
        members = (await client.call("cluster/member/list", {}, MEMBERSHIP_TIMEOUT_S))["members"]
        member_ids = {indices[url]: member["ID"] for member in members for url in member["peerURLs"] if url in indices}
        if index in member_ids:
            await client.call("cluster/member/remove", {"ID": member_ids.pop(index)}, MEMBERSHIP_TIMEOUT_S)
        try:
            if silent_indices := sorted(member_ids.keys() - running_indices):
                raise UnavailableError(
                    f"etcd adds no member while that of coordinator {silent_indices[0]} is down; start that one, or "
                    "replace it first if it is lost too"
                )
            request = {"peerURLs": [get_peer_url(coordinators[index])]}
            await client.call("cluster/member/add", request, MEMBERSHIP_TIMEOUT_S)
        except UnavailableError as error:
            raise UserError(
                f"the old etcd member of coordinator {index} is removed, but no new one is added: {error}. "
                "Then repeat this command"
            ) from error
    finally:
        await client.close()
    return sorted([*member_ids, index])


async def _probe_member(coordinator: Contact, tls: EtcdTls) -> bool:
    """Return whether the member answers, with or without a quorum."""
    client = EtcdClient([get_client_url(coordinator)], tls, needs_leader=False)
    try:
        await client.call("maintenance/status", {}, REQUEST_TIMEOUT_S)
    except UnavailableError:
        return False
    finally:
        await client.close()
    return True
