"""The portal's connection to the coordinators. Visitors cause no request but a signup, and those go one at a time."""

import asyncio
import contextlib
import math
import time
from typing import Any

import msgspec

from swarmpipe.operations.portal_messages import GetPublicView, Identity, PublicView, RequestInvite, SignupResult
from swarmpipe.portal.login import Login
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.protocol.invite import Invite, format_invite
from swarmpipe.runlog.client import CoordinatorClient
from swarmpipe.runlog.lab_directories import LabDirectory
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.transport.certificates import compute_fingerprint
from swarmpipe.transport.endpoint import Endpoint

POLL_INTERVAL_S = 2.0
MAX_VIEW_AGE_S = 10.0
MAX_QUEUED_SIGNUP_COUNT = 100
SIGNUP_TIMEOUT_S = 30.0


class LabClient:
    def __init__(self, lab: LabDirectory, endpoint: Endpoint) -> None:
        self.error = ""  # of the latest poll
        self._client = CoordinatorClient(endpoint, lab.description.coordinators)
        self._fingerprint = compute_fingerprint(lab.credentials.authority_pem)
        self._view: PublicView | None = None
        self._view_time = -math.inf
        self._signup_lock = asyncio.Lock()
        self._queued_identities: set[Identity] = set()

    async def poll_view(self) -> None:
        while True:
            try:
                self._view = await self._client.call(GetPublicView(), PublicView, POLL_INTERVAL_S)
                self._view_time, self.error = time.monotonic(), ""
            except UnavailableError as error:
                self.error = str(error)
            await asyncio.sleep(POLL_INTERVAL_S if self._view else POLL_INTERVAL_S / 10)

    def get_view(self) -> PublicView:
        if self._view is None or time.monotonic() > self._view_time + MAX_VIEW_AGE_S:
            raise UnavailableError("no coordinator answers")
        return self._view

    def get_description(self) -> dict[str, Any]:
        """Return the fields of the latest view that stay true while no coordinator answers."""
        if self._view is None:
            raise UnavailableError("no coordinator answers")
        status = msgspec.json.decode(self._view.status_json, type=dict[str, msgspec.Raw])
        return {name: msgspec.json.decode(status[name]) for name in ("about", "phase", "public_leaderboard")}

    async def request_invite(
        self, login: Login, terms_digest: bytes, public_name: str, has_lost_invite: bool
    ) -> tuple[SignupResult, str]:
        """Return the leader's answer and the invite that it concerns. An identity has one slot of the queue at most."""
        identity, token = login.identity, login.invite_token
        if identity in self._queued_identities or len(self._queued_identities) >= MAX_QUEUED_SIGNUP_COUNT:
            raise UnavailableError("too many signups are in progress")
        request = RequestInvite(identity, terms_digest, hash_bytes(token), public_name, has_lost_invite, login.id_token)
        self._queued_identities.add(identity)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SIGNUP_TIMEOUT_S), self._signup_lock:
                    result = await self._client.call(request, SignupResult, SIGNUP_TIMEOUT_S)
                    return result, format_invite(Invite(list(self._client.contacts), self._fingerprint, token))
        finally:
            self._queued_identities.remove(identity)
        raise UnavailableError("the leader did not answer")
