"""Creates the directories of a new run, and the directory of a replacement coordinator."""

import dataclasses
import secrets
import shutil
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from swarmpipe.operations.client import AdminClient, LiveRun
from swarmpipe.operations.etcd_files import (
    ETCD_DIRECTORY_NAME,
    EtcdAuthority,
    get_client_tls,
    write_etcd_files,
)
from swarmpipe.operations.etcd_membership import list_other_members, replace_etcd_member
from swarmpipe.operations.messages import GetRoster, Roster
from swarmpipe.operations.run_file import RunFile, check_dialable
from swarmpipe.protocol.contact import (
    ADMIN_ID,
    FIRST_RELAY_ID,
    FIRST_WORKER_ID,
    MAX_SUPERVISOR_HOST_COUNT,
    PORTAL_ID,
    Contact,
    Role,
    get_supervisor_host_id,
)
from swarmpipe.protocol.encoding import encode_json
from swarmpipe.protocol.signing import Signer
from swarmpipe.replication.initial_step import store_initial_weights
from swarmpipe.runlog.entries import KeyIssued, KeysRetired
from swarmpipe.runlog.lab_directories import (
    ARCHIVE_FILE_NAME,
    AUTHORITY_DIRECTORY_NAME,
    DESCRIPTION_FILE_NAME,
    SECRET_FILE_NAME,
    Address,
    LabDirectory,
    create_lab_directories,
    format_address,
)
from swarmpipe.runlog.replica import load_state
from swarmpipe.runlog.state import RunState
from swarmpipe.runlog.stored_log import read_generation
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.signals import exit_on_hangup
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import LOCK_FILE_NAME, lock_directory, sync_directory, write_durably
from swarmpipe.store.locations import open_store
from swarmpipe.transport.certificates import CertificateAuthority, Credentials

STAGING_SUFFIX = ".swarmpipe-partial"
# Each issued key and each retirement takes the next multiple. Releases up to 0.5.0 issued keys between them, unlogged.
KEY_EPOCH_SIZE = 1 << 44
ISSUER_KEY_GENERATION = 1 << 62  # above every retirement


def get_staged_path(path: Path) -> Path:
    """Return where create_output_directory builds the contents of path."""
    path = path.resolve()
    return (path / STAGING_SUFFIX if path.exists() else path.with_name(f".{path.name}{STAGING_SUFFIX}")) / "output"


@contextmanager
def create_output_directory(path: Path) -> Iterator[Path]:
    """Yield a private directory that becomes path on success, so that a failure leaves no partial output.

    An existing path may be a mount point or a shell's working directory, so it is filled and not replaced. The next
    command with the same path deletes what a killed one has left.
    """
    name, path = path, path.resolve()
    is_existing, temporary_path = path.exists(), get_staged_path(path)
    names = {child.name for child in path.iterdir()} if path.is_dir() else set()
    if is_existing and (not path.is_dir() or names - {STAGING_SUFFIX, "lost+found"}):
        raise UserError(f"output_directory={name} exists and is not empty; choose another")
    lock = lock_directory(staging_path := temporary_path.parent)
    try:
        with exit_on_hangup():
            shutil.rmtree(temporary_path, ignore_errors=True)
            temporary_path.mkdir(mode=0o700)
            yield temporary_path
            if is_existing:
                with suppress(PermissionError):  # The root of a volume can belong to another user.
                    path.chmod(0o700)
                for child in list(temporary_path.iterdir()):
                    child.rename(path / child.name)
            else:
                temporary_path.replace(path)
    finally:
        shutil.rmtree(temporary_path, ignore_errors=True)
        lock.close()  # NFS and Windows cannot delete the directory of an open file.
        with suppress(OSError):
            (staging_path / LOCK_FILE_NAME).unlink()
            staging_path.rmdir()
    sync_directory(staging_path.parent)


def provision_lab(run_file: RunFile, directory: Path) -> None:
    if run_file.store:
        run_event_loop(_check_bucket(run_file.store))
    generation = int(time.time()) if run_file.store else 0  # so that two new labs cannot both use one prefix
    config = store_initial_weights(run_file.config, directory, run_file.store)
    write_lab(dataclasses.replace(run_file, config=config), directory, generation=generation)


async def _check_bucket(url: str) -> None:
    async with open_store(url) as store:
        if await read_generation(store) is not None:
            raise UserError(f"the store {url} already holds a run; choose another prefix, or use `admin restore`")


def write_lab(
    run_file: RunFile,
    directory: Path,
    predecessor: CertificateAuthority | None = None,
    key_generation: int = 0,
    generation: int = 0,
    former_coordinators: Sequence[Contact] = (),
) -> None:
    """Write the keys and descriptions of every process, but no weights."""
    create_lab_directories(
        directory,
        run_file.config,
        run_file.dataset,
        run_file.coordinators,
        run_file.referees,
        run_file.relays,
        run_file.weights,
        predecessor,
        key_generation,
        generation,
        run_file.store,
        run_file.settings,
        former_coordinators,
    )
    contacts = LabDirectory.open(directory / "admin").description.coordinators
    if len(contacts) > 1:
        authority = EtcdAuthority.create()
        for index in range(len(contacts)):
            write_etcd_files(directory / f"coordinator-{index}", authority, contacts, index, "new")


def describe_startup(lab_directory: Path) -> str:
    lines = [f"Created {lab_directory}. Its directories hold private keys; copy each only to its machine, and run:"]
    for directory in sorted(lab_directory.iterdir()):
        if (directory / ETCD_DIRECTORY_NAME).exists():
            lines.append(f"  (cd {directory} && etcd --config-file etcd/etcd.yaml)")
        if directory.name != "admin":
            lines.append(f"  swarmpipe {directory.name.partition('-')[0]} {directory}")
    lines.append(
        f"Keep an offline copy of {lab_directory}/coordinator-0/authority: with it, a restore keeps all invites."
    )
    return "\n".join([*lines, f"Then invite volunteers: swarmpipe invite create {lab_directory} --account NAME"])


def load_archived_state(lab: LabDirectory) -> RunState | None:
    if not (path := lab.path / ARCHIVE_FILE_NAME).exists():
        return None
    with closing(Archive(path, read_only=True)) as archive:
        return load_state(archive)


@contextmanager
def open_issuer(coordinator: LabDirectory) -> Iterator[LiveRun]:
    """Yield the live run for the holder of the authority's key, who may be replacing a lost admin key."""
    with tempfile.TemporaryDirectory(dir=coordinator.path / AUTHORITY_DIRECTORY_NAME) as directory:
        credentials = write_credentials(coordinator, ADMIN_ID, "admin", ISSUER_KEY_GENERATION, Path(directory))
        admin = LabDirectory(Path(directory), coordinator.description, credentials)
        yield LiveRun(admin, coordinator.description.coordinators)


def get_next_key_generation(*generations: int) -> int:
    return (max(generations) // KEY_EPOCH_SIZE + 1) * KEY_EPOCH_SIZE


def issue_credentials(coordinator: LabDirectory, contact: Contact, role: Role, directory: Path) -> None:
    """The log assigns the key's generation, so even an outdated copy of coordinator issues no retired key."""

    async def reserve_generation(client: AdminClient) -> int:
        roster = await client.query(GetRoster(), Roster)
        generation = get_next_key_generation(roster.max_key_generation, coordinator.description.first_key_generation)
        await client.commit_entry(KeyIssued(contact.node_id, generation))
        return generation

    with open_issuer(coordinator) as live:
        try:
            generation = live.execute(reserve_generation)
        except UnavailableError as error:
            raise UserError(f"a key is issued through the log, so most coordinators must run: {error}") from error
    write_credentials(coordinator, contact.node_id, role, generation, directory)


def write_credentials(
    coordinator: LabDirectory, node_id: int, role: Role, generation: int, directory: Path
) -> Credentials:
    authority, seed = coordinator.load_authority(), secrets.token_bytes(32)
    certificate_pem = authority.issue(Signer(node_id, seed).public_key, node_id, role, generation)
    return Credentials.save(directory, seed, certificate_pem, authority.certificate_pem)


def add_supervisor_host(
    coordinator_directory: Path, index: int, address: Address, output_directory: Path, is_new_lab: bool = False
) -> None:
    """Write the directory of a supervisor host. The coordinators learn of it when it starts.

    With is_new_lab, the lab has never run, so the host gets a first key like those of `init`.
    """
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    description, contact = coordinator.description, Contact(get_supervisor_host_id(index), *address)
    host_count = min(MAX_SUPERVISOR_HOST_COUNT, FIRST_WORKER_ID - FIRST_RELAY_ID - len(description.relays))
    if index >= host_count:
        raise UserError(f"index={index} must be below {host_count}")
    check_dialable(contact.host)
    if address in [(other.host, other.port) for other in (*description.coordinators, *description.referees)]:
        raise UserError(f"address {format_address(*address)} belongs to another process of the lab")
    with create_output_directory(output_directory) as directory:
        if is_new_lab:
            write_credentials(coordinator, contact.node_id, "coordinator", description.first_key_generation, directory)
        else:
            issue_credentials(coordinator, contact, "coordinator", directory)
        description = msgspec.structs.replace(description, supervisor_host=contact)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(description)])
        secret = (coordinator_directory / SECRET_FILE_NAME).read_bytes()
        write_durably(directory / SECRET_FILE_NAME, [secret], private=True)


def add_portal(coordinator_directory: Path, output_directory: Path) -> None:
    """Write the directory of the portal, and retire the key of every earlier one."""
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    with create_output_directory(output_directory) as directory:
        issue_credentials(coordinator, Contact(PORTAL_ID, "", 0), "portal", directory)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(coordinator.description.remove_credentials())])
        retirement = KeysRetired(PORTAL_ID, Credentials.load(directory).peer.generation)
        with open_issuer(coordinator) as live:
            live.execute(lambda client: client.commit_entry(retirement))


def replace_coordinator(survivor_directory: Path, index: int, output_directory: Path) -> None:
    """Write an empty coordinator with the address of coordinator index, and give it a new etcd member id.

    The old id is removed first: a member that forgot its votes and entries would break Raft.
    """
    survivor = LabDirectory.open(survivor_directory, "coordinator")
    contacts = survivor.description.coordinators
    if len(contacts) == 1:
        raise UserError("the run has one coordinator, so no other holds its log; use `swarmpipe admin restore`")
    if not 0 <= index < len(contacts) or contacts[index].node_id == survivor.credentials.peer.node_id:
        raise UserError(f"index={index} must be from 0 to {len(contacts) - 1} and not that of {survivor_directory}")
    contact, tls = contacts[index], get_client_tls(survivor_directory)
    running_indices = run_event_loop(list_other_members(contacts, index, tls))
    with create_output_directory(output_directory) as directory:
        issue_credentials(survivor, contact, "coordinator", directory)
        survivor.load_authority().save(directory / AUTHORITY_DIRECTORY_NAME)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(survivor.description)], private=True)
        secret = (survivor_directory / SECRET_FILE_NAME).read_bytes()
        write_durably(directory / SECRET_FILE_NAME, [secret], private=True)
        authority = EtcdAuthority.load(survivor_directory)
        member_indices = run_event_loop(replace_etcd_member(contacts, index, tls, running_indices))
        write_etcd_files(directory, authority, contacts, index, "existing", member_indices)
