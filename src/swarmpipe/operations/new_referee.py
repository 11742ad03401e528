"""Creates the directory of a further referee, or of the replacement of one that lost its disk."""

from pathlib import Path

import msgspec

from swarmpipe.operations.former_lab import probe_coordinators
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
    format_address,
)
from swarmpipe.runlog.referees import find_referee_rejection, list_owners, list_referees
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.storage.files import write_durably


def read_referees(coordinator: LabDirectory) -> list[Contact]:
    """Return the referees that this coordinator's directory knows."""
    if state := load_archived_state(coordinator):
        return list_referees(coordinator.description, state)
    return coordinator.description.referees


def _check_stage_coverage(coordinator: LabDirectory, referees: list[Contact], contact: Contact) -> None:
    """Raise UserError if a stage would have no owner that answers, although contact is added to referees."""
    stage_count = coordinator.description.config.model.stage_count
    indices = {tuple(list_owners([*referees, contact], stage_count, index)): index for index in range(stage_count)}
    for owners, stage_index in indices.items():
        if contact in owners or run_event_loop(
            probe_coordinators(owners, coordinator.credentials.authority_pem, "referee")
        ):
            continue
        options = " or ".join(
            f"--index {REFEREE_IDS.index(owner.node_id)} --address {format_address(owner.host, owner.port)}"
            for owner in owners
        )
        raise UserError(
            f"no referee of stage {stage_index} answers, and a further referee would not store that stage. Start one "
            f"of its referees, or replace one with {options}. If both addresses are lost, use `swarmpipe admin "
            "backup` while the workers run, and restore it with new addresses"
        )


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
    if rejection := find_referee_rejection(referees, description.config.model.stage_count, contact):
        raise UserError(rejection)
    if contact not in referees:
        _check_stage_coverage(coordinator, referees, contact)
    if contact not in description.referees:
        description = msgspec.structs.replace(description, added_referee=contact)
    with create_output_directory(output_directory) as directory:
        issue_credentials(coordinator, contact, "referee", directory)
        write_durably(directory / DESCRIPTION_FILE_NAME, [encode_json(description)])
        write_durably(directory / SECRET_FILE_NAME, [(coordinator.path / SECRET_FILE_NAME).read_bytes()], private=True)
