"""Login through an OpenID Connect provider, with the authorization code flow and PKCE."""

import secrets
from collections.abc import Mapping
from typing import Any

import msgspec

from swarmpipe.config.lab import SignupSettings
from swarmpipe.operations.identity_provider import IdentityProvider
from swarmpipe.operations.invites import TOKEN_BYTES
from swarmpipe.operations.portal_messages import Identity, IdToken, LoginError
from swarmpipe.protocol.blobs import hash_bytes
from swarmpipe.runtime.errors import UnavailableError, UserError

CALLBACK_PATH = "signup/callback"
MAX_CONCURRENT_LOGIN_COUNT = 256  # No login waits for another; those beyond this count are refused.
MAX_USED_STATE_COUNT = 100_000


class LoginAttempt(msgspec.Struct, frozen=True):
    state: str
    code_verifier: str
    invite_token: bytes  # Its hash is the nonce, so one login can obtain this one invite.


class Login(msgspec.Struct, frozen=True):
    identity: Identity
    id_token: IdToken
    invite_token: bytes


class Provider:
    def __init__(self, settings: SignupSettings, client_secret: str) -> None:
        self.settings = settings
        self._provider = IdentityProvider(settings, client_secret)
        self._login_count = 0
        self._used_states: dict[str, None] = {}  # oldest first

    async def start_login(self) -> tuple[str, LoginAttempt]:
        """Return the provider's URL for the visitor, and what finish_login needs."""
        invite_token, callback_url = secrets.token_bytes(TOKEN_BYTES), self.settings.get_url(CALLBACK_PATH)
        async with self._provider.open_client() as client:
            values = await client.create_authorization_url(callback_url, nonce=hash_bytes(invite_token).hex())
        return values["url"], LoginAttempt(values["state"], values["code_verifier"], invite_token)

    async def finish_login(self, attempt: LoginAttempt, query: Mapping[str, str]) -> Login:
        """The caller has compared the state in query with that of attempt. An attempt reaches the provider once."""
        if attempt.state in self._used_states:
            raise UserError("This login has been used. Please start again.")
        if self._login_count >= MAX_CONCURRENT_LOGIN_COUNT:
            raise UnavailableError("too many logins are in progress")
        self._used_states[attempt.state] = None
        if len(self._used_states) > MAX_USED_STATE_COUNT:
            del self._used_states[next(iter(self._used_states))]
        if query.get("error") == "access_denied":
            raise UserError("The login was cancelled or denied. You have not signed up, and nothing was recorded.")
        if "code" not in query:
            raise LoginError(f"the provider answered error={query.get('error', '')[:100]!r}")
        self._login_count += 1
        try:
            return await self._redeem_code(attempt, query["code"])
        finally:
            self._login_count -= 1

    async def _redeem_code(self, attempt: LoginAttempt, code: str) -> Login:
        async with self._provider.open_client() as client:
            callback_url = self.settings.get_url(CALLBACK_PATH)
            token = await client.fetch_access_token(callback_url, code=code, code_verifier=attempt.code_verifier)
            claims = await self._provider.read_claims(client, token, hash_bytes(attempt.invite_token))
            email = _get_verified_email(claims)
            if not claims.keys() >= {"email", "email_verified"} and "userinfo_endpoint" in client.server_metadata:
                email = _get_verified_email(await client.userinfo(token=token | {"userinfo": claims}))
            identity = {"issuer": self.settings.issuer, "subject": claims["sub"], "email": email}
            values = {"identity": identity, "id_token": token["id_token"], "invite_token": attempt.invite_token}
            return msgspec.convert(values, Login)


def _get_verified_email(claims: Mapping[str, Any]) -> object:
    """Some providers send email_verified as a string."""
    return claims.get("email") or "" if str(claims.get("email_verified")).lower() == "true" else ""
