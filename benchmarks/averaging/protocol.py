"""The benchmark's own messages, and the credentials of its nodes."""

import os
from pathlib import Path

import msgspec

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.state import HEADER, STATE_VERSION, get_state_size
from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.contact import Role
from swarmpipe.protocol.signing import Signer
from swarmpipe.transport.certificates import CertificateAuthority, Credentials

STAGE_INDEX = 1
HOPS_PER_UPDATE = 4


class Enrol(msgspec.Struct, frozen=True):
    """Reply: Setup."""

    port: int


class Setup(msgspec.Struct, frozen=True):
    config: RunConfig
    upload_mbps: float | None  # None: the link is not shaped by the benchmark
    download_mbps: float | None
    rtt_ms: float  # 0: the network supplies delay and loss, and upload_mbps is only the endpoint's cap
    is_busy: bool
    hop_interval_s: float  # 0: no hop traffic
    max_connection_count: int
    memoized_time_scale: float  # 0 memoizes nothing


class Alive(msgspec.Struct, frozen=True):
    """Reply: None."""

    update_ids: list[bytes]
    is_reconnected: bool  # the previous one failed, after which a worker would register again
    upload_rate: float
    max_connection_count: int


class Hop(msgspec.Struct, frozen=True):
    """One segment of an activation or a gradient. Reply: None."""

    payload: bytes


class Depart(msgspec.Struct, frozen=True):
    """The replica freezes without closing its connections, and exits later."""


class Collected(msgspec.Struct, frozen=True):
    round_id: bytes
    revision: int
    update_root: bytes
    connection_count: int
    hop_delays_s: list[float]  # until each Hop of this round was acknowledged


class HoldStates(msgspec.Struct, frozen=True):
    """The replica stores create_state of these tiles. Reply: None."""

    tile_indices: list[int]


class GetUsage(msgspec.Struct, frozen=True):
    """Reply: Usage."""


class Usage(msgspec.Struct, frozen=True):
    cpu_s: dict[str, float]  # cumulative, by kind of work
    sent_bytes: dict[str, int]  # since the plan arrived, by message


class Stop(msgspec.Struct, frozen=True):
    pass


def create_state(tile: Tile) -> Blob:
    """Return a parent state for the first round, which then has the bytes of any later one."""
    return Blob([HEADER.pack(STATE_VERSION, 0, tile.index).ljust(get_state_size(tile), b"\0")])


def issue_credentials(authority_directory: Path, directory: Path, node_id: int, role: Role) -> Credentials:
    authority, seed = CertificateAuthority.load(authority_directory), os.urandom(32)
    certificate_pem = authority.issue(Signer(node_id, seed).public_key, node_id, role)
    return Credentials.save(directory, seed, certificate_pem, authority.certificate_pem)
