"""Rotation of a lab node's key: issue a new one, restart the node with it, then retire the other ones."""

from collections.abc import Sequence
from pathlib import Path

from swarmpipe.operations.client import AdminClient
from swarmpipe.operations.former_lab import probe_coordinators
from swarmpipe.operations.messages import GetRoster, Roster
from swarmpipe.operations.new_referee import read_referees
from swarmpipe.operations.provisioning import KEY_EPOCH_SIZE, create_output_directory, issue_credentials
from swarmpipe.protocol.contact import ADMIN_ID, REFEREE_IDS, Contact, Role, get_supervisor_host_index
from swarmpipe.runlog.entries import KeysRetired
from swarmpipe.runlog.lab_directories import (
    ARCHIVE_FILE_NAME,
    DESCRIPTION_FILE_NAME,
    LabDirectory,
    RunDescription,
    get_referee_name,
)
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.files import write_durably
from swarmpipe.transport.certificates import Peer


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


def check_issuer_directory(coordinator_directory: Path) -> None:
    """Raise UserError if the lab runs, but coordinator_directory lacks the log, which records the key retirements."""
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    if (archive_path := coordinator.path / ARCHIVE_FILE_NAME).exists():
        return
    contacts, authority_pem = coordinator.description.coordinators, coordinator.credentials.authority_pem
    addresses = run_event_loop(probe_coordinators(contacts, authority_pem))
    if addresses and not archive_path.exists():  # A starting coordinator can create it during the probe.
        raise UserError(
            f"{coordinator_directory} has no {ARCHIVE_FILE_NAME}, so a key that it issues may already be retired; use "
            f"the directory of the coordinator that runs at {' or '.join(addresses)}"
        )


def write_new_key(coordinator_directory: Path, name: str, output_directory: Path) -> None:
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    contact, role = find_lab_node(coordinator.description, read_referees(coordinator), name)
    with create_output_directory(output_directory) as directory:
        issue_credentials(coordinator, contact, role, directory)
        if role == "admin":
            description = (coordinator_directory / DESCRIPTION_FILE_NAME).read_bytes()
            write_durably(directory / DESCRIPTION_FILE_NAME, [description])


def create_retirement(peer: Peer, generation: int) -> KeysRetired:
    """Return the entry that refuses every other key of peer's node up to the end of generation's epoch."""
    return KeysRetired(peer.node_id, (generation // KEY_EPOCH_SIZE + 1) * KEY_EPOCH_SIZE, peer.public_key)


async def retire_old_keys(client: AdminClient, description: RunDescription, name: str) -> bool:
    """Return whether the key that stays differs from that of the previous retirement.

    That key is read from the running node, so the one that it uses is never retired.
    """
    hosts = (await client.call(GetRoster(), Roster)).supervisor_hosts
    contact, role = find_lab_node(description, await client.fetch_referees(), name, hosts)
    peer = client.endpoint.credentials.peer if role == "admin" else (await client.endpoint.connect(contact)).peer
    if peer.generation <= description.first_key_generation:
        raise UserError(f"{name} still uses its first key; install one from `swarmpipe admin new-key` and restart it")
    previous = (await client.call(GetRoster(node_id=contact.node_id), Roster)).retirement
    if previous is not None and previous.kept_key != peer.public_key:
        previous = None  # A retired key stays in its own epoch, so the leader refuses to keep it.
    await client.commit_entry(create_retirement(peer, (previous or peer).generation))
    return previous is None
