"""A replica's records of its own work. Holding one keeps the blobs that an audit of it needs."""

from dataclasses import dataclass
from typing import NamedTuple

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import SubmitUpdate
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import HopRecord, Receipt, UpdateHeader


@dataclass(frozen=True, slots=True)
class LocalUpdate:
    header: UpdateHeader
    signed_header: Signed
    header_blob: Blob
    tiles: Blob
    hop_records: Blob
    grants: tuple[bytes, ...] = ()  # encoded, in the order of header.batch_ids

    @property
    def update_id(self) -> bytes:
        return self.header_blob.root

    def create_submission(self, clearance: bytes = b"") -> SubmitUpdate:
        return SubmitUpdate(self.signed_header, list(self.grants), clearance)


@dataclass(slots=True, weakref_slot=True, eq=False)
class LocalWeights:
    step: int
    manifest: Blob  # an encoded WeightsManifest, whose root is the weights id
    offset: Blob | None
    rate_factor: float
    updates: tuple[LocalUpdate, ...]  # the terms of offset; none once it has a commitment
    commitment: Blob | None = None  # the header of the update that lists these weights

    def list_blobs(self) -> list[Blob]:
        terms = [blob for update in self.updates for blob in (update.header_blob, update.tiles)]
        return [blob for blob in (self.manifest, self.offset, self.commitment, *terms) if blob]


@dataclass(slots=True)
class Pass:
    """The result of one forward or backward pass."""

    receipt: Receipt
    signed_receipt: Signed
    weights: LocalWeights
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

    def get_record(self) -> HopRecord:
        forward = self.forward.signed_receipt if self.forward else None
        backward = self.backward.signed_receipt if self.backward else None
        commitment_ids = [weights.commitment.root for weights in self.list_weights() if weights.commitment]
        return HopRecord(self.tokens, self.upstream, forward, self.grant, self.downstream, backward, commitment_ids)

    def list_weights(self) -> list[LocalWeights]:
        return [result.weights for result in (self.forward, self.backward) if result]

    def list_blobs(self) -> list[Blob]:
        """Return every blob that a replay of this hop can ask for."""
        blobs = [self.input, self.gradient]
        for result in filter(None, (self.forward, self.backward)):
            blobs += [result.output, *result.weights.list_blobs()]
        return [blob for blob in blobs if blob is not None]
