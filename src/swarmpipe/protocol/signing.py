"""Ed25519 signatures over encoded statements. A statement's tag separates it from statements of other types."""

from typing import Annotated, TypeVar

import msgspec
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

from swarmpipe.protocol.encoding import decode, encode, encode_blob
from swarmpipe.runtime.errors import ProtocolError

MAX_STATEMENT_BYTES = 1 << 18

Signature = Annotated[bytes, msgspec.Meta(min_length=64, max_length=64)]


class Statement(msgspec.Struct, frozen=True, array_like=True, tag=True, forbid_unknown_fields=True):
    """The base class of everything that is signed."""


S = TypeVar("S", bound=Statement)


class Signed(msgspec.Struct, frozen=True, array_like=True):
    signer_id: int
    body: Annotated[bytes, msgspec.Meta(max_length=MAX_STATEMENT_BYTES)]
    signature: Signature

    def compute_id(self) -> bytes:
        """Return the root of the blob that holds this statement."""
        return encode_blob(self).root

    def read(self, statement_type: type[S]) -> S:
        """Decode the statement without verifying the signature."""
        return decode(self.body, statement_type)

    def verify_signature(self, public_key: bytes) -> None:
        try:
            VerifyKey(public_key).verify(self.body, self.signature)
        except CryptoError as error:
            raise ProtocolError(f"invalid signature of node {self.signer_id}") from error

    def verify(self, statement_type: type[S], public_key: bytes) -> S:
        self.verify_signature(public_key)
        return self.read(statement_type)


class Signer:
    def __init__(self, node_id: int, seed: bytes) -> None:
        self.node_id = node_id
        self._key = SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)

    def sign(self, statement: Statement) -> Signed:
        body = encode(statement)
        return Signed(self.node_id, body, self._key.sign(body).signature)
