"""Verifies the ID tokens of an OpenID Connect provider, for the portal and again for the leader."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from typing import Any

import httpx2
from authlib.common.errors import AuthlibBaseError
from authlib.integrations.base_client import BaseApp, FrameworkIntegration
from authlib.integrations.base_client.async_app import AsyncOAuth2Mixin
from authlib.integrations.base_client.async_openid import AsyncOpenIDMixin
from authlib.integrations.httpx_client import AsyncOAuth2Client
from joserfc.errors import JoseError

from swarmpipe.config.lab import SignupSettings
from swarmpipe.operations.portal_messages import LoginError, ProviderUnavailableError, RequestInvite
from swarmpipe.runlog.signups import SECONDS_PER_DAY

PROVIDER_TIMEOUT_S = 15.0
MAX_METADATA_AGE_S = 60.0


class _Client(AsyncOAuth2Mixin, AsyncOpenIDMixin, BaseApp):  # type: ignore[misc]
    """Authlib composes the client of each web framework in this way, but has none for aiohttp."""

    client_cls = AsyncOAuth2Client


class IdentityProvider:
    def __init__(self, settings: SignupSettings, client_secret: str = "") -> None:
        self.settings = settings
        self._client_secret = client_secret
        self._tls_context = httpx2.create_ssl_context()  # Otherwise each login loads the certificates, in 44 ms.
        self._client: _Client | None = None
        self._client_time = -math.inf
        self._client_lock = asyncio.Lock()

    async def verify_request(self, request: RequestInvite) -> None:
        """Raise LoginError unless the provider has signed a login of the request's identity for its invite_id."""
        async with self.open_client() as client:
            # Tokens may expire within minutes, while a visitor reads the terms. The nonce prevents their reuse.
            token = {"id_token": request.id_token}
            claims = await self.read_claims(client, token, request.invite_id, leeway=SECONDS_PER_DAY)
        if (request.identity.issuer, request.identity.subject) != (self.settings.issuer, claims["sub"]):
            raise LoginError("the ID token belongs to another identity")

    async def read_claims(
        self, client: _Client, token: Mapping[str, Any], invite_id: bytes, **options: int
    ) -> dict[str, Any]:
        """Return the verified claims of the ID token, whose nonce must be invite_id."""
        await client.fetch_jwk_set(force=True)  # The provider may have replaced or withdrawn a key.
        issuer = self.settings.issuer.rstrip("/")
        required_claims = {
            "iss": {"essential": True, "values": [issuer, f"{issuer}/"]},
            "aud": {"essential": True, "value": self.settings.client_id},
            "nonce": {"essential": True, "value": invite_id.hex()},
        }
        claims: dict[str, Any] | None = await client.parse_id_token(token, invite_id.hex(), required_claims, **options)
        if claims is None:
            raise LoginError("the provider sent no ID token")
        return claims

    @asynccontextmanager
    async def open_client(self) -> AsyncIterator[_Client]:
        """Raises LoginError if the provider refuses, does not answer, or sends an invalid answer."""
        try:
            async with asyncio.timeout(PROVIDER_TIMEOUT_S):
                async with self._client_lock:
                    if self._client is None or time.monotonic() > self._client_time + MAX_METADATA_AGE_S:
                        self._client, self._client_time = await self._create_client(), time.monotonic()
                yield self._client
        except (httpx2.HTTPError, TimeoutError) as error:
            raise ProviderUnavailableError(f"issuer={self.settings.issuer} did not answer: {error!r}") from error
        # Authlib raises RuntimeError for incomplete metadata, and the others for an answer of the wrong form.
        except (AuthlibBaseError, JoseError, RuntimeError, ValueError, TypeError, LookupError) as error:
            raise LoginError(f"issuer={self.settings.issuer}: {error!r}") from error

    async def _create_client(self) -> _Client:
        client = _Client(
            FrameworkIntegration("provider"),
            client_id=self.settings.client_id,
            client_secret=self._client_secret or None,
            server_metadata_url=f"{self.settings.issuer.rstrip('/')}/.well-known/openid-configuration",
            client_kwargs={
                "scope": "openid email",
                "code_challenge_method": "S256",
                "timeout": PROVIDER_TIMEOUT_S,
                "verify": self._tls_context,
            },
        )
        methods = (await client.load_server_metadata()).get("token_endpoint_auth_methods_supported") or ()
        if self._client_secret and "client_secret_post" in methods and "client_secret_basic" not in methods:
            client.client_kwargs["token_endpoint_auth_method"] = "client_secret_post"
        return client
