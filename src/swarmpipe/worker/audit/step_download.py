"""Downloads a saved step that an open check needs, and that this worker's checkpoints lack."""

import asyncio
import functools
from collections.abc import Callable
from pathlib import Path

from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.audit_messages import FetchCheckedStep
from swarmpipe.protocol.contact import REFEREE_IDS, Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.session_messages import GetSources, Sources, StepSummary
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.download import BASE_TIMEOUT_S, Source, create_sources
from swarmpipe.replication.snapshot_download import SnapshotDownload
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.files import delete_file
from swarmpipe.transport.endpoint import Endpoint
from swarmpipe.worker.session import Session


class StepDownloader:
    """The sources are the stage's replicas and the supervisor, which forwards each request to a referee.

    A revoked worker has no session, and asks the coordinators instead.
    """

    def __init__(
        self,
        directory: Path,
        endpoint: Endpoint,
        session: Session,
        open_checkpoints: Callable[[StageLayout], Checkpoints],
    ) -> None:
        """open_checkpoints returns the Checkpoints of a stage, which are the current replica's if one exists."""
        self._directory = directory
        self._endpoint = endpoint
        self._session = session
        self._open_checkpoints = open_checkpoints

    async def download_step(self, layout: StageLayout, summary: StepSummary) -> bool:
        """Store the step as a snapshot. Return False if the lab has released it and no replica supplies it.

        Raises UnavailableError or OSError if a later call can succeed. Calls must not overlap.
        """
        is_released = False

        async def request_chunks(contact: Contact, request: FetchChunks, timeout_s: float) -> Chunks:
            nonlocal is_released
            timeout_s = max(timeout_s, BASE_TIMEOUT_S)
            reply = await self._endpoint.call(contact, FetchCheckedStep(request), Chunks, timeout_s)
            is_released = not (reply.chunks or reply.digests)
            return reply

        lab_contacts, contacts = self._session.coordinators, []
        if supervisor := self._session.supervisor:
            lab_contacts = [supervisor]
            contacts = (await self._session.call(GetSources(layout.stage_index), Sources)).contacts
        sources = [Source(contact, functools.partial(request_chunks, contact)) for contact in lab_contacts]
        sources += create_sources([contact for contact in contacts if contact.node_id not in REFEREE_IDS])
        path = get_checkpoint_directory(self._directory, layout.stage_index) / f"check-{summary.weights_root.hex()}"
        try:
            snapshot = await SnapshotDownload(
                self._endpoint, sources, layout, summary.weights_root, path
            ).fetch_snapshot()
        except UnavailableError:
            if not is_released:
                raise
            delete_file(path)
            return False
        await asyncio.to_thread(self._open_checkpoints(layout).put_candidate, summary.step, snapshot)
        delete_file(path)
        return True
