"""Login through an OpenID Connect provider, with the authorization code flow and PKCE."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from typing import Any

import httpx2
import msgspec
from authlib.common.errors import AuthlibBaseError
from authlib.integrations.base_client import BaseApp, FrameworkIntegration
from authlib.integrations.base_client.async_app import AsyncOAuth2Mixin
from authlib.integrations.base_client.async_openid import AsyncOpenIDMixin
from authlib.integrations.httpx_client import AsyncOAuth2Client
from joserfc.errors import JoseError

from swarmpipe.config.lab import SignupSettings
from swarmpipe.operations.portal_messages import Identity

CALLBACK_PATH = "signup/callback"
PROVIDER_TIMEOUT_S = 15.0
MAX_PROVIDER_REQUEST_COUNT = 16


class LoginError(Exception):
    """The provider refused the login, did not answer, or sent an invalid answer."""


class LoginAttempt(msgspec.Struct, frozen=True):
    state: str
    nonce: str
    code_verifier: str


class _Client(AsyncOAuth2Mixin, AsyncOpenIDMixin, BaseApp):  # type: ignore[misc]
    """Authlib composes the client of each web framework in this way, but has none for aiohttp."""

    client_cls = AsyncOAuth2Client


class Provider:
    def __init__(self, settings: SignupSettings, client_secret: str) -> None:
        self.settings = settings
        self._slots = asyncio.Semaphore(MAX_PROVIDER_REQUEST_COUNT)
        self._client = _Client(
            FrameworkIntegration("provider"),
            client_id=settings.client_id,
            client_secret=client_secret or None,
            server_metadata_url=f"{settings.issuer.rstrip('/')}/.well-known/openid-configuration",
            client_kwargs={
                "scope": "openid email",
                "code_challenge_method": "S256",
                "timeout": PROVIDER_TIMEOUT_S,
                "verify": httpx2.create_ssl_context(),  # Otherwise each login loads the certificates, in 44 ms.
            },
        )

    async def start_login(self) -> tuple[str, LoginAttempt]:
        """Return the provider's URL for the visitor, and what finish_login needs."""
        async with self._call_provider():
            values = await self._client.create_authorization_url(self.settings.get_url(CALLBACK_PATH))
        return values["url"], msgspec.convert(values, LoginAttempt)

    async def finish_login(self, attempt: LoginAttempt, query: Mapping[str, str]) -> Identity:
        """The caller has compared the state in query with that of attempt."""
        if "code" not in query:
            raise LoginError(f"the provider answered error={query.get('error', '')[:100]!r}")
        issuer = self.settings.issuer
        async with self._call_provider():
            token = await self._client.fetch_access_token(
                self.settings.get_url(CALLBACK_PATH), code=query["code"], code_verifier=attempt.code_verifier
            )
            options = {
                "iss": {"essential": True, "values": [issuer.rstrip("/"), f"{issuer.rstrip('/')}/"]},
                "aud": {"essential": True, "value": self.settings.client_id},
            }
            claims: dict[str, Any] | None = await self._client.parse_id_token(token, attempt.nonce, options)
            if claims is None:
                raise LoginError("the provider sent no ID token")
            if "email" not in claims and "userinfo_endpoint" in self._client.server_metadata:
                claims = await self._client.userinfo(token=token | {"userinfo": claims})
            assert claims is not None
            email = claims.get("email", "") if claims.get("email_verified") is True else ""
            return msgspec.convert({"issuer": issuer, "subject": claims["sub"], "email": email}, Identity)

    @asynccontextmanager
    async def _call_provider(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(PROVIDER_TIMEOUT_S), self._slots:
                yield
        # Authlib raises RuntimeError for incomplete metadata, and ValueError for an answer that is no JSON.
        except (AuthlibBaseError, JoseError, httpx2.HTTPError, TimeoutError, RuntimeError, ValueError) as error:
            raise LoginError(f"issuer={self.settings.issuer}: {error!r}") from error
