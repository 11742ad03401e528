"""Creates the directories of a new run, and the directory of a replacement coordinator."""

import dataclasses
import secrets
import shutil
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from swarmpipe.operations.etcd_files import (
    ETCD_DIRECTORY_NAME,
    EtcdAuthority,
    get_client_tls,
    write_etcd_files,
)
from swarmpipe.operations.etcd_membership import replace_etcd_member
from swarmpipe.operations.run_file import RunFile, check_dialable
from swarmpipe.protocol.contact import (
    FIRST_RELAY_ID,
    FIRST_WORKER_ID,
    MAX_SUPERVISOR_HOST_COUNT,
    Contact,
    Role,
    get_supervisor_host_id,
)
from swarmpipe.protocol.encoding import encode_json
from swarmpipe.protocol.signing import Signer
from swarmpipe.replication.initial_step import store_initial_weights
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
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.signals import exit_on_hangup
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.files import LOCK_FILE_NAME, lock_directory, sync_directory, write_durably
from swarmpipe.transport.certificates import CertificateAuthority, Credentials

STAGING_SUFFIX = ".swarmpipe-partial"
# A retirement ends an epoch of this many generations. Within one, the milliseconds of the clock only decide which of
# two supervisor hosts with the same index serves.
KEY_EPOCH_SIZE = 1 << 44


@contextmanager
def create_output_directory(path: Path) -> Iterator[Path]:
    """Yield a private directory that becomes path on success, so that a failure leaves no partial output.

    An existing path may be a mount point or a shell's working directory, so it is filled and not replaced. The next
    command with the same path deletes what a killed one has left.
    """
    name, path = path, path.resolve()
    is_existing = path.exists()
    staging_path = path / STAGING_SUFFIX if is_existing else path.with_name(f".{path.name}{STAGING_SUFFIX}")
    names = {child.name for child in path.iterdir()} if path.is_dir() else set()
    if is_existing and (not path.is_dir() or names - {STAGING_SUFFIX, "lost+found"}):
        raise UserError(f"output_directory={name} exists and is not empty; choose another")
    temporary_path, lock = staging_path / "output", lock_directory(staging_path)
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
    config = store_initial_weights(run_file.config, directory, len(run_file.referees))
    write_lab(dataclasses.replace(run_file, config=config), directory)


def write_lab(
    run_file: RunFile, directory: Path, predecessor: CertificateAuthority | None = None, key_generation: int = 0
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


def issue_credentials(coordinator: LabDirectory, contact: Contact, role: Role, directory: Path) -> None:
    """The key belongs to the epoch that the node's latest retirement began, whatever the clock says."""
    min_generation = coordinator.description.first_key_generation
    if state := load_archived_state(coordinator):
        min_generation = max(min_generation, state.key_generations.get(contact.node_id, 0))
    epoch_start = min_generation - min_generation % KEY_EPOCH_SIZE
    generation = max(min_generation + 1, epoch_start + int(1000 * time.time()) % KEY_EPOCH_SIZE)
    authority, seed = coordinator.load_authority(), secrets.token_bytes(32)
    public_key = Signer(contact.node_id, seed).public_key
    certificate_pem = authority.issue(public_key, contact.node_id, role, generation)
    Credentials.save(directory, seed, certificate_pem, authority.certificate_pem)


def add_supervisor_host(coordinator_directory: Path, index: int, address: Address, output_directory: Path) -> None:
    """Write the directory of a supervisor host. The coordinators learn of it when it starts."""
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    description, contact = coordinator.description, Contact(get_supervisor_host_id(index), *address)
    host_count = min(MAX_SUPERVISOR_HOST_COUNT, FIRST_WORKER_ID - FIRST_RELAY_ID - len(description.relays))
    if index >= host_count:
        raise UserError(f"index={index} must be below {host_count}")
    check_dialable(contact.host)
    if address in [(other.host, other.port) for other in (*description.coordinators, *description.referees)]:
        raise UserError(f"address {format_address(*address)} belongs to another process of the lab")
    with create_output_directory(output_directory) as directory:
        issue_credentials(coordinator, contact, "coordinator", directory)
        description = msgspec.structs.replace(description, supervisor_host=contact)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(description)])
        secret = (coordinator_directory / SECRET_FILE_NAME).read_bytes()
        write_durably(directory / SECRET_FILE_NAME, [secret], private=True)


async def replace_coordinator(survivor_directory: Path, index: int, output_directory: Path) -> None:
    """Write an empty coordinator with the address of coordinator index, and give it a new etcd member id.

    The old id is removed first: a member that forgot its votes and entries would break Raft.
    """
    survivor = LabDirectory.open(survivor_directory, "coordinator")
    contacts = survivor.description.coordinators
    if len(contacts) == 1:
        raise UserError("the run has one coordinator, so no other holds its log; use `swarmpipe admin restore`")
    if not 0 <= index < len(contacts) or contacts[index].node_id == survivor.credentials.peer.node_id:
        raise UserError(f"index={index} must be from 0 to {len(contacts) - 1} and not that of {survivor_directory}")
    contact = contacts[index]
    with create_output_directory(output_directory) as directory:
        issue_credentials(survivor, contact, "coordinator", directory)
        survivor.load_authority().save(directory / AUTHORITY_DIRECTORY_NAME)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(survivor.description)], private=True)
        secret = (survivor_directory / SECRET_FILE_NAME).read_bytes()
        write_durably(directory / SECRET_FILE_NAME, [secret], private=True)
        LabDirectory.open(directory).write_log_marker()
        authority = EtcdAuthority.load(survivor_directory)
        member_indices = await replace_etcd_member(contacts, index, get_client_tls(survivor_directory))
        write_etcd_files(directory, authority, contacts, index, "existing", member_indices)
