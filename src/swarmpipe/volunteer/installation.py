"""Whether a directory may be installed with an invite and options. Nothing here changes a file."""

import asyncio

from swarmpipe.model.gpu.card import open_card
from swarmpipe.protocol.invite import format_invite, parse_invite
from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.volunteer.limits import Limits
from swarmpipe.volunteer.state_files import VolunteerFiles, read_options
from swarmpipe.volunteer.suitability import open_probe_server, request_offer, require_resources
from swarmpipe.worker.identity import IDENTITY_FILE_NAME, create_join_request, get_join_digest, prepare_identity
from swarmpipe.worker.settings import WorkerSettings


async def check_installation(settings: WorkerSettings, limits: Limits, is_foreground: bool) -> None:
    """Raise the UserError with which `join` would end. is_foreground means that no login service is registered."""
    directory, invite, files = settings.directory, settings.invite, VolunteerFiles(settings.directory)
    identity = await prepare_identity(settings, None)
    files.check_stopped()
    (await open_probe_server(settings)).close()
    await asyncio.to_thread(open_card, settings.device)
    try:
        stored_invite = read_options(files.autostart).get("invite")
    except UserError:  # An installation replaces the damaged file.
        stored_invite = None
    is_new = not (directory / IDENTITY_FILE_NAME).exists()
    if is_new and stored_invite and parse_invite(stored_invite).authority_fingerprint != invite.authority_fingerprint:
        raise UserError(
            f"{directory} is installed for another run; use another --directory, or `swarmpipe volunteer uninstall`"
        )
    request = create_join_request(settings, identity.seed)
    if is_foreground and identity.is_admitted and identity.join_digest == get_join_digest(request, invite):
        return  # A member may answer its audits even after a revocation, or after the run.
    try:
        offer = await request_offer(invite, join_request=request, is_admitted=identity.is_admitted)
    except UnavailableError as error:
        if stored_invite not in (None, format_invite(invite)):
            raise UserError(f"the installed invite stays until the run has confirmed this one: {error}") from error
        return  # The worker waits for the lab.
    assert offer.config is not None, "an offer without a rejection has the configuration"
    require_resources(offer.config, settings, limits)
