"""Selects the best status among those of the coordinators."""

from swarmpipe.dashboard.status import GetStatus, RunStatus
from swarmpipe.operations.client import AdminClient
from swarmpipe.protocol.contact import Contact
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S
from swarmpipe.transport.hedging import call_first_available


async def fetch_status(client: AdminClient) -> RunStatus:
    """Return the first current status. Without one, prefer a coordinator that reads the log, and then a later step."""
    outdated: list[RunStatus] = []

    async def fetch_current_status(contact: Contact) -> RunStatus:
        if (status := await client.endpoint.call(contact, GetStatus(), RunStatus, REQUEST_TIMEOUT_S)).is_current:
            return status
        outdated.append(status)
        raise UnavailableError("its status may be out of date")

    try:
        return await call_first_available(client.contacts, fetch_current_status)
    except UnavailableError:
        if not outdated:
            raise
    return max(outdated, key=lambda status: (all(alert.kind != "quorum" for alert in status.alerts), status.step))
