"""The operator's settings that no worker receives: the public page, signup and alerts."""

import ipaddress
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

MAX_TERMS_LENGTH = 60_000

Line = Annotated[str, Meta(max_length=500)]


class SignupSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    issuer: Line
    client_id: Annotated[str, Meta(min_length=1, max_length=500)]
    public_url: Line  # of the portal, as visitors reach it
    terms: Annotated[str, Meta(min_length=1, max_length=MAX_TERMS_LENGTH)]  # The run file has the path of this text.
    daily_limit: Annotated[int, Meta(ge=0, le=10**6)] = 500  # new accounts a day, in UTC
    waiting_list_size: Annotated[int, Meta(ge=0, le=10**6)] = 10_000
    max_nodes: Annotated[int, Meta(ge=1, le=10**6)] = 4

    def __post_init__(self) -> None:
        check_secure_url("issuer", self.issuer)
        check_secure_url("public_url", self.public_url)

    def get_url(self, path: str) -> str:
        return f"{self.public_url.rstrip('/')}/{path}"


class LabSettings(msgspec.Struct, frozen=True, kw_only=True):
    name: Line = ""
    description: Annotated[str, Meta(max_length=5000)] = ""
    contact: Line = ""
    download_url: Line = ""  # of the releases; by default, those that the portal serves
    alert_webhook: Annotated[str, Meta(max_length=2000)] = ""  # Its path is often a secret.
    signup: SignupSettings | None = None

    def __post_init__(self) -> None:
        if self.download_url:
            check_secure_url("download_url", self.download_url)
        parts = urlsplit(self.alert_webhook)
        if self.alert_webhook and not (parts.scheme in ("http", "https") and parts.hostname and parts.port != 0):
            raise ValueError("alert_webhook must be an http:// or https:// URL")

    def get_download_url(self) -> str:
        return self.download_url.rstrip("/") or (self.signup.get_url("releases") if self.signup else "")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def check_secure_url(key: str, url: str) -> None:
    """Logins, invites and programs pass through these URLs."""
    parts = urlsplit(url)
    is_secure = parts.scheme == "https" or (parts.scheme == "http" and is_loopback(parts.hostname or ""))
    if not (is_secure and parts.hostname and parts.port != 0) or parts.query or parts.fragment or len(url.split()) > 1:
        raise ValueError(f"{key}={url!r} must be an https:// URL without a query, or an http:// URL on loopback")
