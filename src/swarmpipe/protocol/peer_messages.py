"""Messages that workers accept from other workers."""

from typing import Annotated, Literal

import msgspec

from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Count, Digest, Path, PathSignatures, Ticket

Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e6)]


class Message(msgspec.Struct, frozen=True, array_like=True):
    """The base class of wire messages."""


Permits = Annotated[list[Signed], msgspec.Meta(min_length=1, max_length=2)]  # of the sender, then its predecessor


class ForwardSegment(Message, frozen=True):
    """A segment of an activation that is still being computed. One-way. A Forward brings the last one."""

    ticket: Ticket
    tokens: bytes
    path: Path
    version: Count
    chunks: list[bytes]
    permits: Permits
    segment_index: Count


class Forward(Message, frozen=True):
    """An activation. Reply: ForwardAck, once the receiver has processed it."""

    ticket: Ticket
    tokens: bytes
    receipt: Signed
    chunks: list[bytes]
    permits: Permits
    segment_index: Count = 0  # the number of segments that were sent before, and that chunks omits
    path_signatures: PathSignatures = b""


class GetLoad(Message, frozen=True):
    """Asks a successor for its state before an activation is routed. Reply: ForwardAck."""


class ForwardAck(Message, frozen=True):
    is_accepted: bool  # False: the receiver has no free slot, and the sender keeps the microbatch
    open_count: Count  # microbatches that await a pass on the receiver
    service_s: Seconds  # the receiver's time for one hop, on its compute or its uplink, whichever is longer
    wait_s: Seconds = 0.0  # of the work that is ahead of a new microbatch


class BackwardSegment(Message, frozen=True):
    """A segment of a gradient, numbered from the last positions. One-way. A Backward brings the last one."""

    batch_id: Count
    chunks: list[bytes]
    segment_index: Count


class Backward(Message, frozen=True):
    """A gradient. Reply: None."""

    grant: Signed
    receipt: Signed
    chunks: list[bytes]
    segment_index: Count = 0  # as in Forward


class Repair(Message, frozen=True):
    """Asks a substitute for the backward pass of a hop whose worker failed. Reply: ForwardAck."""

    forward: Forward
    backward: Backward


class CheckHop(Message, frozen=True):
    """Asks a neighbour whether it still holds a microbatch. Reply: HopStatus."""

    batch_id: Count


class HopStatus(Message, frozen=True):
    state: Literal["absent", "partial", "complete"]  # "partial" lacks a segment of the activation


class Abort(Message, frozen=True):
    """Tells the predecessor that no gradient will return, or the successor that no further segment will. One-way."""

    batch_id: Count
    is_failure: bool  # False for a probe, a lost claim or a stale microbatch


class RelayDocument(Message, frozen=True):
    """An encoded RoundPlan or RoundResult, whose digest the receiver gets from its supervisor. One-way."""

    document: bytes


class Contribute(Message, frozen=True):
    """One contribution tile, to its aggregator. Reply: None."""

    statement: Signed
    payload: bytes


class Publish(Message, frozen=True):
    """One published tile, from its aggregator. Reply: None."""

    round_id: Digest
    tile_index: Count
    payload: bytes


class FetchPublished(Message, frozen=True):
    """Asks any replica for one published tile. Reply: Chunks, with no chunk if the replica lacks it."""

    digest: Digest


class FetchChunks(Message, frozen=True):
    """Asks for chunks [start, stop) of a blob. Reply: Chunks, which may hold only a prefix of that range."""

    root: Digest
    start: Count
    stop: Count
    needs_digests: bool
    is_bulk: bool = False
    is_packed: bool = False  # The reply's chunks are compressed as in compression/byte_planes.py.
    is_evidence: bool = False  # A node that lacks the blob then says so with an empty reply, instead of a refusal.


class Chunks(Message, frozen=True):
    chunks: list[bytes]
    digests: bytes = b""


class RequestSketches(Message, frozen=True):
    """From an aggregator to a contributor, once in a round. Reply: Sketches."""

    round_id: Digest
    seed: Digest


class Sketches(Message, frozen=True):
    statements: list[Signed]  # a ContributionStatement with a sketch, for each tile that the aggregator has received
