"""Creates the directory of a further referee, or of the replacement of one that lost its disk."""

from pathlib import Path

import msgspec

from swarmpipe.operations.provisioning import (
    create_output_directory,
    issue_credentials,
    load_archived_state,
)
from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.protocol.encoding import encode_json
from swarmpipe.runlog.lab_directories import (
    DESCRIPTION_FILE_NAME,
    SECRET_FILE_NAME,
    Address,
    LabDirectory,
)
from swarmpipe.runlog.referees import find_referee_rejection, list_referees
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import write_durably


def read_referees(coordinator: LabDirectory) -> list[Contact]:
    """Return the referees that this coordinator's directory knows."""
    if state := load_archived_state(coordinator):
        return list_referees(coordinator.description, state)
    return coordinator.description.referees


def write_referee(coordinator_directory: Path, index: int, address: Address, output_directory: Path) -> None:
    coordinator = LabDirectory.open(coordinator_directory, "coordinator")
    description = coordinator.description
    if index >= len(REFEREE_IDS):
        raise UserError(f"index={index} must be from 0 to {len(REFEREE_IDS) - 1}")
    if address[0] in ("0.0.0.0", "::"):
        raise UserError(f"host={address[0]!r} cannot be dialled; give the name or address that volunteers reach")
    if address in [(other.host, other.port) for other in (*description.coordinators, *description.relays)]:
        raise UserError("the address is that of a coordinator or a relay")
    contact = Contact(REFEREE_IDS[index], *address)
    referees = read_referees(coordinator)
    if rejection := find_referee_rejection(referees, contact):
        raise UserError(rejection)
    if contact not in description.referees:
        description = msgspec.structs.replace(description, added_referee=contact)
    with create_output_directory(output_directory) as directory:
        issue_credentials(coordinator, contact, "referee", directory)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(description)])
        write_durably(directory / SECRET_FILE_NAME, [(coordinator.path / SECRET_FILE_NAME).read_bytes()], private=True)
