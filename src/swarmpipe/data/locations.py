"""A dataset's location is a directory or a URL. The user information and the query of a URL are secrets."""

import base64
import contextlib
import re
import urllib.request
from collections.abc import Iterable
from urllib.parse import quote, unquote, urlsplit, urlunsplit

import blake3
import nacl.exceptions
import nacl.secret

from swarmpipe.data.mix_records import DatasetRecord
from swarmpipe.runtime.errors import UserError

MASK = "***"
RESERVED_CHARACTERS = "%/:?#[]@!$&'()*+,;=~"


def is_url(location: str) -> bool:
    return "://" in location


def redact_location(location: str) -> str:
    """Return location as messages and the log show it. A password may contain any character, even unescaped."""
    if not is_url(location):
        return location
    scheme, rest = location.split("://", 1)
    address, *query = re.split(r"[?#]", rest, maxsplit=1)
    if "@" in "".join(query) and not re.fullmatch(r"([^/]*@)?(\[.*\]|[\w.-]+)(:\d+)?/.*", address):
        return f"{scheme}://{MASK}"
    _, separator, address = address.rpartition("@")
    return f"{scheme}://{f'{MASK}@' * bool(separator)}{address}{f'?{MASK}' * bool(query)}"


class LocationKeyring:
    """Keeps secret URLs, such as those of a mix, out of the log. Only lab processes that read datasets have key."""

    def __init__(self, key: bytes | None = None, known_locations: Iterable[str] = ()) -> None:
        self._key = key
        self._known_locations = {redact_location(location): location for location in known_locations}

    def create_record(self, location: str, digest: bytes, weight: float) -> DatasetRecord:
        """Every coordinator creates the same record, because the nonce follows from location."""
        if (redacted := redact_location(location)) == location or self._key is None:
            return DatasetRecord(redacted, digest, weight)
        return DatasetRecord(redacted, digest, weight, self.seal_url(location))

    def seal_url(self, url: str) -> bytes:
        assert self._key is not None
        nonce = blake3.blake3(url.encode(), key=self._key).digest(nacl.secret.SecretBox.NONCE_SIZE)
        return bytes(nacl.secret.SecretBox(self._key).encrypt(url.encode(), nonce))

    def unseal_url(self, sealed_url: bytes) -> str:
        """Return "" unless this key has sealed the URL."""
        if sealed_url and self._key:
            with contextlib.suppress(nacl.exceptions.CryptoError):
                return nacl.secret.SecretBox(self._key).decrypt(sealed_url).decode()
        return ""

    def get_location(self, record: DatasetRecord) -> str:
        """A restored lab has another key, so it uses the locations of its run file."""
        return self.unseal_url(record.sealed_location) or self._known_locations.get(record.location, record.location)


def create_request(location: str, name: str) -> urllib.request.Request:
    """Return the request for a file of the dataset at the URL location, with its query and its basic authentication."""
    try:
        parts = urlsplit(location.strip())
        is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0 and not parts.fragment
    except ValueError:
        is_valid = False
    if not is_valid:
        raise UserError(
            f"dataset {redact_location(location)} is not a directory or an http(s) URL; "
            "in a password, write / as %2F, ? as %3F and # as %23"
        )
    if parts.username == MASK or parts.query == MASK:
        raise UserError(
            f"this process lacks the credentials of dataset {redact_location(location)}; "
            "`swarmpipe admin update` gives them to the coordinators and referees"
        )
    path, query = (quote(text, RESERVED_CHARACTERS) for text in (f"{parts.path.rstrip('/')}/{name}", parts.query))
    request = urllib.request.Request(urlunsplit((parts.scheme, parts.netloc.rpartition("@")[2], path, query, "")))
    if parts.username is not None:
        credentials = base64.b64encode(f"{unquote(parts.username)}:{unquote(parts.password or '')}".encode())
        request.add_unredirected_header("Authorization", f"Basic {credentials.decode()}")  # Other hosts never get it.
    return request
