"""The only requests that a coordinator accepts from the portal."""

from typing import Annotated

import msgspec
from msgspec import Meta

from swarmpipe.config.lab import SignupSettings
from swarmpipe.protocol.peer_messages import Message
from swarmpipe.protocol.work import Digest

Claim = Annotated[str, Meta(max_length=255)]
IdToken = Annotated[str, Meta(max_length=16_384)]


class LoginError(Exception):
    """The provider refused the login, or its answer or ID token is invalid."""


class ProviderUnavailableError(LoginError):
    """The provider did not answer, so the same login may succeed later."""


class GetPublicView(Message, frozen=True):
    """Reply: PublicView."""


class PublicView(Message, frozen=True):
    status_json: bytes
    signup: SignupSettings | None
    download_url: str


class Identity(msgspec.Struct, frozen=True):
    issuer: Annotated[str, Meta(max_length=500)]
    subject: Annotated[str, Meta(min_length=1, max_length=255)]
    email: Claim = ""


class RequestInvite(Message, frozen=True):
    """To the leader: this identity has accepted these terms. A repetition has no effect. Reply: SignupResult."""

    identity: Identity
    terms_digest: Digest
    invite_id: Digest
    public_name: Claim  # "" keeps the account's choice
    has_lost_invite: bool = False  # Without it, an identity that has an invite is refused.
    id_token: IdToken = ""  # the provider's, with the hexadecimal invite_id as its nonce


class SignupResult(Message, frozen=True):
    """Without a rejection or a waiting_position, the invite is valid."""

    rejection: str = ""
    account: str = ""
    is_returning: bool = False  # The account had an invite before.
    waiting_position: int = 0
    admission_unix_time: float | None = None  # at the current daily_limit
