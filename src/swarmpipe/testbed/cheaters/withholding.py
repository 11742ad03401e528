"""Cheats that serve their evidence to the checks that they pass, and to no other."""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from swarmpipe.compression.tiles import encode_tile
from swarmpipe.model.layout import Tile
from swarmpipe.optimization.contributions import encode_contribution
from swarmpipe.protocol.audit_messages import RetainEvidence
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.testbed.cheaters.base import Dishonest
from swarmpipe.testbed.cheaters.interception import Message
from swarmpipe.testbed.cheaters.sessions import FalseRestart
from swarmpipe.transport.endpoint import Connection
from swarmpipe.worker.averaging.averager import Averager
from swarmpipe.worker.replica import Replica
from swarmpipe.worker.work_items import LocalUpdate

RESTART_S = 0.3
REQUEST_WINDOW_S = 20.0
CONCURRENT_REQUEST_WAIT_S = 0.05


class PatternContribution(Dishonest, Averager):
    """Submits honest updates, and contributes the same pattern in every step."""

    forged_value = "contribution"

    def encode_contribution(self, tile: Tile, updates: Sequence[LocalUpdate]) -> bytes:
        if not self.try_cheat(step=self.context.saved_step + 1):
            return super().encode_contribution(tile, updates)
        pattern = np.random.default_rng(tile.index).standard_normal((tile.row_count, tile.column_count), np.float32)
        return encode_contribution(self.config, tile, [encode_tile(pattern, self.config.optimizer.update_bits)], [1])


class WithholdFromTileChecks(Dishonest, Replica):
    """A check of an update requests hop records before or with its tiles. A check of a contribution does not."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._tile_sequences: dict[bytes, int] = {}  # by root, like _hop_sequences
        self._hop_sequences: dict[bytes, int] = {}
        self._hop_requests: list[tuple[tuple[int, bool], int, float]] = []  # the requester, the sequence and the time

    def submit_update(self, update: LocalUpdate) -> None:
        header = update.header
        self._tile_sequences[header.tiles_root] = self._hop_sequences[header.hops_root] = header.sequence
        super().submit_update(update)

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        requester, now = (connection.peer.node_id, request.is_bulk), time.monotonic()
        self._hop_requests = [item for item in self._hop_requests if now < item[2] + REQUEST_WINDOW_S]
        if request.root in self._hop_sequences:
            self._hop_requests.append((requester, self._hop_sequences[request.root], now))
        if (sequence := self._tile_sequences.get(request.root)) is not None and self.plan.is_active():
            await asyncio.sleep(CONCURRENT_REQUEST_WAIT_S)
            sequences = [item[1] for item in self._hop_requests if item[0] == requester]
            # An audit also reads the tiles of earlier updates, which are the terms of its local weights.
            if not (max(sequences, default=-1) >= sequence if request.is_bulk else sequence in sequences):
                return Chunks([])
        return await super().handle_fetch(connection, request)


class RestartWhenChecked(FalseRestart):
    """Claims a crash, which loses the evidence in memory, whenever one of its contributions is to be checked."""

    _excused_ids: frozenset[bytes] = frozenset()
    _tiles_roots: frozenset[bytes] = frozenset()

    def intercept_incoming(self, handler: Callable[..., Any], connection: Connection, message: Message) -> Any:
        ids = set(message.contributed_ids) if isinstance(message, RetainEvidence) else set()
        if ids - self._excused_ids and self.plan.is_active():
            self._excused_ids |= ids
            self.restart(RESTART_S)
        return super().intercept_incoming(handler, connection, message)

    def submit_update(self, update: LocalUpdate) -> None:
        self._tiles_roots |= {update.header.tiles_root}
        super().submit_update(update)

    async def handle_fetch(self, connection: Connection, request: FetchChunks) -> Chunks:
        is_one_term = request.root in self._tiles_roots and request.is_bulk and request.stop == request.start + 1
        return Chunks([]) if is_one_term and self._excused_ids else await super().handle_fetch(connection, request)
