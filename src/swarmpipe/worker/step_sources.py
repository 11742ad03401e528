"""Where a replica downloads the steps of its stage."""

from swarmpipe.protocol.contact import REFEREE_IDS
from swarmpipe.protocol.session_messages import GetSources, Sources
from swarmpipe.worker.context import ReplicaContext


async def request_sources(context: ReplicaContext, is_retry: bool) -> Sources:
    """If is_retry and referees are sources, so is the supervisor, which forwards each request to one of them."""
    sources = await context.session.call(GetSources(context.stage_index), Sources)
    contacts = [contact for contact in sources.contacts if contact.node_id != context.node_id]
    if is_retry and context.session.supervisor and any(contact.node_id in REFEREE_IDS for contact in contacts):
        contacts.append(context.session.supervisor)
    return Sources(sources.history, contacts)
