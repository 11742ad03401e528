"""Answers the portal inside a coordinator."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec

from swarmpipe.config.lab import SignupSettings
from swarmpipe.coordinator.process import Coordinator
from swarmpipe.dashboard.public import create_public_status
from swarmpipe.operations.portal_messages import (
    GetPublicView,
    LoginError,
    ProviderUnavailableError,
    PublicView,
    RequestInvite,
    SignupResult,
)
from swarmpipe.operations.service import OperatorService
from swarmpipe.operations.signup_rules import CLOSED_REASON, decide_signup
from swarmpipe.runlog.entries import Proposal
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import complete_despite_cancellation
from swarmpipe.transport.endpoint import Connection

if TYPE_CHECKING:
    from swarmpipe.operations.identity_provider import IdentityProvider

SIGNUP_INTERVAL_S = 0.1


class PortalService:
    """Signups use the log one at a time and for at most half of the time, so a save waits for one append at most."""

    def __init__(self, coordinator: Coordinator, service: OperatorService, report: Callable[[str], None]) -> None:
        self._coordinator = coordinator
        self._service = service
        self._report = report
        self._provider: IdentityProvider | None = None
        self._login_error = ""  # of the latest signup
        self._next_signup_time = -math.inf
        self._has_signup = False

    async def register_handlers(self, coordinator: Coordinator) -> None:
        coordinator.endpoint.register(GetPublicView, self._handle_view_request, ["portal"])
        coordinator.endpoint.register(RequestInvite, self._handle_signup, ["portal"])

    async def _handle_view_request(self, _: Connection, request: GetPublicView) -> PublicView:
        status, settings = await self._service.fetch_status(), self._service.status.get_lab_settings()
        status_json = msgspec.json.encode(create_public_status(status))
        return PublicView(status_json, settings.signup, settings.get_download_url())

    async def _handle_signup(self, _: Connection, request: RequestInvite) -> SignupResult:
        self._require_leader()
        if self._has_signup:
            raise UnavailableError("another signup is in progress")
        self._has_signup = True
        return await complete_despite_cancellation(self._commit_signup(request))

    async def _commit_signup(self, request: RequestInvite) -> SignupResult:
        coordinator, result = self._coordinator, SignupResult()

        def propose_settings() -> Proposal | None:
            """A consent names the hash of its terms, so the log gets their text first."""
            self._require_leader()
            entry = self._service.status.seal_lab_settings(coordinator.lab.description.settings)
            return None if coordinator.state.lab_settings else (entry, [])

        def propose_signup() -> Proposal | None:
            nonlocal result
            self._require_leader()
            settings = self._service.status.get_lab_settings()
            result, entry = decide_signup(coordinator.state, settings.signup, request, coordinator.get_unix_time())
            return (entry, []) if entry else None

        start_time = max(time.monotonic(), self._next_signup_time)
        try:
            await asyncio.sleep(start_time - time.monotonic())
            try:
                if rejection := await self._find_login_rejection(request):
                    return SignupResult(rejection)
            finally:
                start_time = time.monotonic()  # The wait for the provider does not use the log.
            await coordinator.log.catch_up()  # A deposed leader must not answer from an old state.
            if propose_settings():
                await coordinator.log.append(propose_settings)
            await coordinator.log.append(propose_signup)
        finally:
            now = time.monotonic()
            self._has_signup, self._next_signup_time = False, now + max(SIGNUP_INTERVAL_S, now - start_time)
        return result

    async def _find_login_rejection(self, request: RequestInvite) -> str:
        """The portal faces the internet, so its key alone must not obtain an invite or an answer about an account."""
        if (settings := self._service.status.get_lab_settings().signup) is None:
            return CLOSED_REASON
        if self._provider is None or self._provider.settings != settings:
            self._provider = await asyncio.to_thread(_create_provider, settings)
        try:
            await self._provider.verify_request(request)
        except LoginError as error:
            if str(error) != self._login_error:
                self._report(f"cannot verify the login of a signup: {error}")
            self._login_error = str(error)
            if isinstance(error, ProviderUnavailableError):
                raise UnavailableError(str(error)) from error
            return "The run could not verify your login. Please start again."
        self._login_error = ""
        return ""

    def _require_leader(self) -> None:
        if not self._coordinator.is_leader:
            raise UnavailableError(f"coordinator {self._coordinator.index} is not the leader")


def _create_provider(settings: SignupSettings) -> "IdentityProvider":
    """Blocking. A lab without signups never loads these libraries."""
    from swarmpipe.operations.identity_provider import IdentityProvider

    return IdentityProvider(settings)
