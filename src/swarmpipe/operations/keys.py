"""Rotation of a lab node's key: issue a new one, restart the node with it, then retire the other ones."""

from collections.abc import Sequence
from pathlib import Path

from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.messages import GetRoster, Roster
from swarmpipe.operations.provisioning import (
    create_output_directory,
    get_next_key_generation,
    issue_credentials,
    open_issuer,
)
from swarmpipe.protocol.contact import ADMIN_ID, REFEREE_IDS, Contact, Role, get_supervisor_host_index
from swarmpipe.runlog.entries import KeysRetired
from swarmpipe.runlog.lab_directories import (
    DESCRIPTION_FILE_NAME,
    LabDirectory,
    RunDescription,
    get_referee_name,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably


def find_lab_node(
    description: RunDescription, referees: Sequence[Contact], name: str, hosts: Sequence[Contact] = ()
) -> tuple[Contact, Role]:
    """name is that of a directory that `init` wrote, or supervisor-N for one of hosts."""
    nodes: dict[str, tuple[Contact, Role]] = {"admin": (Contact(ADMIN_ID, "", 0), "admin")}
    nodes |= {get_referee_name(REFEREE_IDS.index(contact.node_id)): (contact, "referee") for contact in referees}
    nodes |= {f"coordinator-{i}": (contact, "coordinator") for i, contact in enumerate(description.coordinators)}
    nodes |= {f"relay-{i}": (contact, "relay") for i, contact in enumerate(description.relays)}
    nodes |= {f"supervisor-{get_supervisor_host_index(host.node_id)}": (host, "coordinator") for host in hosts}
    if name not in nodes:
        raise UserError(f"node={name!r} is not part of this lab; expected one of {', '.join(nodes)}")
    return nodes[name]


def write_new_key(coordinator_directory: Path, name: str, output_directory: Path) -> None:
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    with open_issuer(coordinator) as live:
        contact, role = find_lab_node(coordinator.description, live.execute(AdminClient.fetch_referees), name)
    with create_output_directory(output_directory) as directory:
        issue_credentials(coordinator, contact, role, directory)
        if role == "admin":
            description = (coordinator_directory / DESCRIPTION_FILE_NAME).read_bytes()
            write_durably(directory / DESCRIPTION_FILE_NAME, [description])


async def retire_old_keys(client: AdminClient, description: RunDescription, name: str) -> bool:
    """Return whether the key that stays differs from that of the previous retirement.

    That key is read from the running node, so the one that it uses is never retired.
    """
    hosts = (await client.call(GetRoster(), Roster)).supervisor_hosts
    contact, role = find_lab_node(description, await client.fetch_referees(), name, hosts)
    peer = client.endpoint.credentials.peer if role == "admin" else (await client.endpoint.connect(contact)).peer
    if peer.generation <= description.first_key_generation:
        raise UserError(f"{name} still uses its first key; install one from `swarmpipe admin new-key` and restart it")
    roster = await client.call(GetRoster(node_id=contact.node_id), Roster)
    previous = roster.retirement or KeysRetired(contact.node_id, 0)
    if peer.generation < previous.generation and peer.public_key != previous.kept_key:
        raise UserError(f"another command has retired the key that node {contact.node_id} runs with")
    generation = get_next_key_generation(roster.max_key_generation, peer.generation)
    await client.commit_entry(KeysRetired(contact.node_id, generation, peer.public_key))
    return peer.public_key != previous.kept_key
