"""A replica's records of its own work. Holding one keeps the blobs that an audit of it needs."""

import functools
from dataclasses import dataclass, replace
from typing import NamedTuple

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.encoding import encode_blob
from swarmpipe.protocol.session_messages import SubmitUpdate
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, UpdateHeader


@functools.lru_cache(maxsize=512)
def encode_receipt(signed: Signed) -> Blob:
    """A hop needs the blob or the id of each of its receipts up to five times."""
    return encode_blob(signed)


@dataclass(frozen=True, slots=True)
class LocalUpdate:
    header: UpdateHeader
    signed_header: Signed
    header_blob: Blob
    tiles: Blob
    hop_records: Blob
    offset: Blob

    @property
    def update_id(self) -> bytes:
        return self.header_blob.root

    def create_submission(self, admission: Signed | None = None) -> SubmitUpdate:
        return SubmitUpdate(self.signed_header, list(map(bytes, self.hop_records.chunks)), admission)


@dataclass(slots=True, eq=False)
class LocalWeights:
    step: int
    manifest: Blob  # an encoded WeightsManifest, whose root is the weights id
    rate_factor: float
    headers: list[Blob]  # of the updates whose offsets are subtracted
    offsets: list[Blob]

    def list_blobs(self) -> list[Blob]:
        return [self.manifest, *self.headers, *self.offsets]


@dataclass(slots=True)
class Pass:
    """The result of one forward or backward pass."""

    receipt: Receipt
    signed_receipt: Signed
    weights: list[LocalWeights]  # each of those that the receipt names, once
    output: Blob | None  # None for the first stage's backward pass


class JobOutput(NamedTuple):
    """The result of one job of a pass."""

    chunks: list[bytes] = []  # the encoded output segment
    version: int = 0  # of that segment
    is_kept: bool = False  # the backward pass will need no recomputation
    loss: float = 0.0  # of a probe


@dataclass(slots=True)
class Hop:
    """One microbatch at this replica. version and path describe everything that its next pass is computed from."""

    batch_id: int
    tokens: bytes
    token_digest: bytes
    version: int
    path: bytes
    upstream: Signed | None = None
    input: Blob | None = None
    forward: Pass | None = None
    grant: Signed | None = None
    downstream: Signed | None = None
    gradient: Blob | None = None
    backward: Pass | None = None
    path_signatures: bytes = b""  # those that came with the activation
    sent: Pass | None = None  # After a salvage, this is the backward pass whose gradient the predecessor got.
    run_id: bytes = b""  # of its ticket

    def get_record(self) -> HopRecord:
        assert self.grant is not None and self.backward is not None
        forward, sent = (result.signed_receipt if result else None for result in (self.forward, self.sent))
        return HopRecord(self.grant, self.upstream, forward, self.downstream, self.backward.signed_receipt, sent)

    def list_sources(self) -> list[Signed]:
        return [signed for signed in (self.upstream, self.downstream) if signed]

    def list_passes(self) -> list[Pass]:
        return [result for result in (self.forward, self.backward, self.sent) if result]

    def list_weights_ids(self) -> list[bytes]:
        return [result.receipt.weights_ids for result in (self.forward, self.backward, self.sent) if result]

    def create_salvage(self) -> "Hop":
        """Return a copy whose backward pass can be repeated."""
        sent = self.sent or self.backward
        return replace(self, backward=None, sent=sent if sent and sent.output else None)
