"""The directories of the lab's processes: identities, secrets and the addresses of one run."""

import contextlib
import secrets
import shutil
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import msgspec

from swarmpipe.config.lab import LabSettings
from swarmpipe.config.run import RunConfig
from swarmpipe.data.locations import LocationKeyring, redact_location
from swarmpipe.protocol.contact import (
    ADMIN_ID,
    FIRST_COORDINATOR_ID,
    FIRST_RELAY_ID,
    PORTAL_ID,
    REFEREE_IDS,
    Contact,
    Role,
)
from swarmpipe.protocol.encoding import FormatHeader, decode_json, encode_json
from swarmpipe.protocol.secret import RunSecret
from swarmpipe.protocol.signing import Signer
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import require_format_version, write_durably
from swarmpipe.store.directory import STORE_DIRECTORY_NAME
from swarmpipe.transport.certificates import CertificateAuthority, Credentials

LAB_FORMAT_VERSION = 2
DESCRIPTION_FILE_NAME = "run.json"
SECRET_FILE_NAME = "run.secret"
SECRET_SIZE = 32
SECRET_REMEDY = "copy that file from a coordinator or a referee of this lab"
ARCHIVE_FILE_NAME = "archive.sqlite"
UPGRADE_DIRECTORY_NAME = "before-upgrade"  # `admin upgrade` moves an earlier release's files there.
AUTHORITY_DIRECTORY_NAME = "authority"

Address = tuple[str, int]
DirectoryRole = Role | Literal["supervisor"]


class RunDescription(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = LAB_FORMAT_VERSION
    config: RunConfig
    dataset: str  # a directory or URL
    coordinators: list[Contact]
    referee: Contact
    relays: list[Contact]
    weights: dict[str, float] = {}  # the initial mix by location, dataset first; none means dataset alone
    supervisor_host: Contact | None = None  # only in the directory of that host
    other_referees: list[Contact] = []  # of `init`; the log has those that were added later
    added_referee: Contact | None = None  # only in the directory of such a referee
    store: str = ""  # an s3:// URL; without one, each coordinator has a directory of the store
    generation: int = 0  # of this lab. The marker of a higher one in the store fences it.
    first_key_generation: int = 0  # of the keys that this lab started with; no former lab has retired it
    settings: LabSettings = msgspec.field(default_factory=LabSettings)  # until the log has some
    former_coordinators: list[Contact] = []  # of the labs that the restore of this one could not fence
    marks_originals: bool = False  # Its coordinators have always marked their stores, so an unmarked one is no copy.

    @property
    def referees(self) -> list[Contact]:
        return [self.referee, *self.other_referees]

    def remove_credentials(self) -> "RunDescription":
        """Return the description for a directory that reads no dataset and sends no alert."""
        weights = {redact_location(location): weight for location, weight in self.weights.items()}
        return msgspec.structs.replace(
            self, dataset=redact_location(self.dataset), weights=weights, settings=LabSettings()
        )


@dataclass(frozen=True)
class LabDirectory:
    path: Path
    description: RunDescription
    credentials: Credentials

    @classmethod
    def open(cls, path: Path, role: DirectoryRole | None = None) -> "LabDirectory":
        check_directory_format(path)
        try:
            description = decode_json((path / DESCRIPTION_FILE_NAME).read_bytes(), RunDescription)
        except (OSError, msgspec.DecodeError) as error:
            raise UserError(f"{path} is not a directory that `swarmpipe init` wrote: {error}") from error
        lab = cls(path, description, Credentials.load(path))
        if role is not None and lab.role != role:
            raise UserError(f"{path} has role={lab.role!r}; expected {role!r}")
        return lab

    @property
    def role(self) -> DirectoryRole:
        return "supervisor" if self.description.supervisor_host else self.credentials.peer.role

    def get_own_contact(self) -> Contact:
        description = self.description
        contacts = [*filter(None, (description.added_referee, description.supervisor_host))]  # It may reuse an id.
        contacts += [*description.coordinators, *description.referees, *description.relays]
        return next(contact for contact in contacts if contact.node_id == self.credentials.peer.node_id)

    def load_secret(self) -> RunSecret:
        if len(key := (self.path / SECRET_FILE_NAME).read_bytes()) != SECRET_SIZE:
            raise UserError(f"{self.path / SECRET_FILE_NAME} has {len(key)} bytes, not {SECRET_SIZE}; {SECRET_REMEDY}")
        return RunSecret(key)

    def check_secret(self, grant_keys: Sequence[bytes]) -> None:
        """grant_keys are those of the whole log. With another secret, honest work would look forged."""
        if grant_keys[-1] not in (b"", self.load_secret().grant_signer.public_key):
            raise UserError(f"{self.path / SECRET_FILE_NAME} is damaged, or belongs to another lab; {SECRET_REMEDY}")

    def create_keyring(self) -> LocationKeyring:
        return LocationKeyring(self.load_secret().derive("dataset locations"), self.description.weights)

    def load_authority(self) -> CertificateAuthority:
        return CertificateAuthority.load(self.path / AUTHORITY_DIRECTORY_NAME)

    def read_disk_space(self) -> tuple[int, int]:
        """Return the free and the total bytes of this directory's disk, or its store's if that has less free."""
        paths = [self.path, *self.path.glob(f"{STORE_DIRECTORY_NAME}/")]
        usage = min(map(shutil.disk_usage, paths), key=lambda usage: usage.free)
        return usage.free, usage.total


def check_directory_format(path: Path) -> None:
    """Raise UserError if another release wrote this node's directory or backup. The caller reports a damaged one."""
    if not (path / DESCRIPTION_FILE_NAME).exists() and (path / UPGRADE_DIRECTORY_NAME).exists():
        raise UserError(f"the upgrade of {path} was interrupted; repeat `swarmpipe admin upgrade`")
    with contextlib.suppress(OSError, msgspec.DecodeError):
        header = decode_json((path / DESCRIPTION_FILE_NAME).read_bytes(), FormatHeader)
        require_format_version(path, header.format_version, LAB_FORMAT_VERSION)


def get_referee_name(index: int) -> str:
    """Return the name of a referee's directory."""
    return f"referee-{index}" if index else "referee"


def parse_address(text: str) -> Address:
    try:
        parts = urlsplit(f"//{text.strip()}")
        if parts.hostname and parts.port and parts.netloc == text.strip() and len(parts.netloc.split()) == 1:
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise UserError(f"address={text!r} is not HOST:PORT with a port from 1 to 65535")


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def create_lab_directories(
    output_directory: Path,
    config: RunConfig,
    dataset: str,
    coordinators: Sequence[Address],
    referees: Sequence[Address],
    relays: Sequence[Address] = (),
    weights: Mapping[str, float] | None = None,
    predecessor: CertificateAuthority | None = None,
    key_generation: int = 0,
    generation: int = 0,
    store: str = "",
    settings: LabSettings | None = None,
    former_coordinators: Sequence[Contact] = (),
) -> None:
    """Write the directory of each process, and admin, under output_directory, each with only the secrets it needs."""
    referee_contacts = [Contact(REFEREE_IDS[index], *address) for index, address in enumerate(referees)]
    description = RunDescription(
        config=config,
        dataset=dataset,
        weights=dict(weights or {}),
        coordinators=[Contact(FIRST_COORDINATOR_ID + index, *address) for index, address in enumerate(coordinators)],
        referee=referee_contacts[0],
        other_referees=referee_contacts[1:],
        relays=[Contact(FIRST_RELAY_ID + index, *address) for index, address in enumerate(relays)],
        first_key_generation=key_generation,
        generation=generation,
        store=store,
        settings=settings or LabSettings(),
        former_coordinators=list(former_coordinators),
        marks_originals=True,
    )
    authority = CertificateAuthority.create(f"swarmpipe-{secrets.token_hex(4)}", predecessor, generation)
    run_secret = secrets.token_bytes(SECRET_SIZE)
    members: list[tuple[str, int, Role]] = [("admin", ADMIN_ID, "admin")]
    members += [(get_referee_name(i), REFEREE_IDS[i], "referee") for i in range(len(referees))]
    members += [(f"coordinator-{i}", FIRST_COORDINATOR_ID + i, "coordinator") for i in range(len(coordinators))]
    members += [(f"relay-{i}", FIRST_RELAY_ID + i, "relay") for i in range(len(relays))]
    if description.settings.signup:
        members.append(("portal", PORTAL_ID, "portal"))
    for name, node_id, role in members:
        directory = output_directory / name
        directory.mkdir(mode=0o700, parents=True, exist_ok=name == "coordinator-0")  # which may hold a store
        seed = secrets.token_bytes(32)
        certificate_pem = authority.issue(Signer(node_id, seed).public_key, node_id, role, key_generation)
        Credentials.save(directory, seed, certificate_pem, authority.certificate_pem)
        content = encode_json(description.remove_credentials() if role in ("relay", "portal") else description)
        write_durably(directory / DESCRIPTION_FILE_NAME, [content])
        if role in ("coordinator", "referee"):
            write_durably(directory / SECRET_FILE_NAME, [run_secret], private=True)
        if role == "coordinator":
            (directory / AUTHORITY_DIRECTORY_NAME).mkdir(mode=0o700)
            authority.save(directory / AUTHORITY_DIRECTORY_NAME)
