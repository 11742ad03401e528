"""Puts each stage's next step in the store and computes its weights root, before the leader may commit it."""

import asyncio
import contextlib
import functools
from collections.abc import Sequence
from dataclasses import dataclass, field

from swarmpipe.optimization.published import compute_saved_tile, validate_published_tile
from swarmpipe.protocol.audit_messages import ProxyFetch
from swarmpipe.protocol.blobs import Blob, hash_bytes
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Chunks, FetchChunks
from swarmpipe.protocol.referee_messages import Candidate, CandidateStatus, CandidateTile, StoreCandidate
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.referee.repair import StageRepair
from swarmpipe.referee.stages import StageCopy
from swarmpipe.referee.subjects import call_proxy
from swarmpipe.replication.download import Source, download_update
from swarmpipe.replication.saved_weights import SavedWeights, view_bytes
from swarmpipe.replication.stored_steps import (
    MissingStepError,
    StepFile,
    fetch_file,
    put_snapshot,
    put_update,
)
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import Notifier, TaskSet, complete_despite_cancellation
from swarmpipe.store.base import LostObjectError, Store
from swarmpipe.store.blobs import confirm_file
from swarmpipe.transport.endpoint import Connection, Endpoint

RETRY_DELAY_S = 0.1
MAX_RETRY_DELAY_S = 1.0


@dataclass
class Attempt:
    request: StoreCandidate  # the latest, which has the current sources
    supervisor_id: int
    task: asyncio.Task[None] | None = None
    weights_root: bytes = b""
    reason: str = "it has not started"
    is_unserved: bool = False
    tiles: dict[bytes, bytes] = field(default_factory=dict)  # by digest, of a download that has not ended


class CandidateTiles:
    """The latest payload of each tile of a step, from any round. Their roots are computed while the others arrive."""

    def __init__(self, stage: StageCopy, step: int, learning_rate: float) -> None:
        self.step = step
        self.learning_rate = learning_rate
        self.payloads: dict[int, bytes] = {}  # by tile index
        self._stage = stage
        self._digests: dict[int, bytes] = {}  # of payloads
        self._roots: dict[int, tuple[bytes, bytes]] = {}  # by tile index: a payload, and the tile's root after it
        self._new_payloads: dict[int, bytes] = {}  # since the latest prepare_roots
        self._lock = asyncio.Lock()  # Each stage takes one thread.

    def add_tile(self, tile_index: int, payload: bytes) -> None:
        self.payloads[tile_index], self._digests[tile_index] = payload, hash_bytes(payload)
        self._new_payloads[tile_index] = payload

    def get_update_root(self) -> bytes:
        """Return the root of the held payloads, or b"" while one is missing."""
        tiles = self._stage.layout.tiles
        is_complete = len(self._digests) == len(tiles)
        return hash_bytes(b"".join(self._digests[tile.index] for tile in tiles)) if is_complete else b""

    def index_payloads(self) -> dict[bytes, bytes]:
        """Return the held payloads by digest."""
        return {digest: self.payloads[index] for index, digest in self._digests.items()}

    async def prepare_roots(self) -> None:
        """compute_roots repeats a computation that fails here, and reports its error."""
        with contextlib.suppress(ProtocolError, UnavailableError):
            async with self._lock:
                if self._new_payloads and self._stage.step == self.step - 1:
                    payloads, self._new_payloads = self._new_payloads, {}
                    await asyncio.to_thread(list, map(self._compute_root, payloads, payloads.values()))

    async def compute_roots(self, payloads: Sequence[bytes]) -> bytes:
        """Return the joined tile roots. Raises ProtocolError for a tile that replicas refuse."""
        await self._stage.wait_for_step(self.step - 1)
        async with self._lock:
            return await asyncio.to_thread(b"".join, map(self._compute_root, range(len(payloads)), payloads))

    def _compute_root(self, tile_index: int, payload: bytes) -> bytes:
        known_payload, root = self._roots.get(tile_index, (None, b""))
        if known_payload != payload:
            config, tile = self._stage.layout.config, self._stage.layout.tiles[tile_index]
            validate_published_tile(config, tile, payload)
            parent = self._stage.saved.read_tile(tile, self.step - 1)
            root = hash_weight_tile(
                view_bytes(compute_saved_tile(config, tile, parent, [(payload, self.learning_rate)]))
            )
            self._roots[tile_index] = payload, root
        return root


class CandidateStore:
    def __init__(
        self, store: Store, repairs: Sequence[StageRepair], endpoint: Endpoint, tasks: TaskSet, events: EventLog
    ) -> None:
        self._store = store
        self._repairs = repairs
        self._stages = [repair.stage for repair in repairs]
        self._endpoint = endpoint
        self._tasks = tasks
        self._events = events
        self._attempts: dict[int, Attempt] = {}  # by stage index
        self._tiles: dict[int, CandidateTiles] = {}  # by stage index
        self._requests = Notifier()

    def handle_tile(self, _: Connection, message: CandidateTile) -> None:
        tiles = self._tiles.get(message.stage_index)
        if tiles is None or message.step >= tiles.step:  # It can arrive after the download of its tile.
            tiles = self._get_tiles(message)
            tiles.add_tile(message.tile_index, message.payload)
            self._tasks.spawn(tiles.prepare_roots())
            self._requests.notify()

    def handle_request(self, connection: Connection, request: StoreCandidate) -> None:
        candidate, supervisor_id = request.candidate, connection.peer.node_id
        attempt = previous = self._attempts.get(candidate.stage_index)
        if attempt is None or attempt.request.candidate != candidate:
            attempt = self._attempts[candidate.stage_index] = Attempt(request, supervisor_id)
            if previous and previous.task:
                previous.task.cancel()
        else:
            attempt.request, attempt.supervisor_id = request, supervisor_id
            self._send_status(attempt)
        # Replicas download given weights from the cache, which may have been wiped.
        if attempt.task is None or (candidate.weights_root and attempt.task.done()):
            attempt.task = self._tasks.spawn(self._store_candidate(attempt))
        self._requests.notify()

    def _get_tiles(self, key: Candidate | CandidateTile) -> CandidateTiles:
        tiles = self._tiles.get(index := key.stage_index)
        if tiles is None or (tiles.step, tiles.learning_rate) != (key.step, key.learning_rate):
            tiles = self._tiles[index] = CandidateTiles(self._stages[index], key.step, key.learning_rate)
        return tiles

    def _send_status(self, attempt: Attempt) -> None:
        candidate = attempt.request.candidate
        reason = self._stages[candidate.stage_index].error or attempt.reason
        if connection := self._endpoint.get_connection(attempt.supervisor_id):
            with contextlib.suppress(UnavailableError):
                connection.send(CandidateStatus(candidate, attempt.weights_root, reason, attempt.is_unserved))

    async def _store_candidate(self, attempt: Attempt) -> None:
        candidate, delay_s, failure = attempt.request.candidate, RETRY_DELAY_S, ""
        stage = self._stages[candidate.stage_index]
        while True:
            try:
                store_step = self._store_update if candidate.update_root else self._store_snapshot
                attempt.weights_root = await store_step(attempt, stage)
                return self._send_status(attempt)
            except (MissingStepError, ProtocolError, UnavailableError, OSError) as error:
                attempt.is_unserved |= isinstance(error, ProtocolError)
                if failure != str(error) and not attempt.is_unserved:
                    fields = {"stage_index": candidate.stage_index, "step": candidate.step}
                    self._events.emit("store_failed", reason=str(error), **fields)
                attempt.reason = failure = str(error)
            await asyncio.sleep(delay_s)
            delay_s = min(MAX_RETRY_DELAY_S, 1.5 * delay_s)

    async def _store_snapshot(self, attempt: Attempt, stage: StageCopy) -> bytes:
        """Store step 0 or the step of a rollback, and keep it in the cache."""
        candidate, cache = attempt.request.candidate, stage.checkpoints
        file = StepFile(candidate.stage_index, candidate.step, "snapshot", candidate.weights_root)
        attempt.reason = f"it is storing the weights of step {candidate.source_step}"
        await stage.wait_for_step(-1)
        with contextlib.suppress(LostObjectError):  # A damaged file is put again.
            if candidate.weights_root and await confirm_file(self._store, file.name):
                return (await fetch_file(self._store, cache, file)).root
        if candidate.weights_root:
            saved = await stage.load_step(candidate.source_step)
            await asyncio.to_thread(cache.put_candidate, candidate.step, saved.get_snapshot())
        else:
            await asyncio.to_thread(cache.create_initial_step, saved := SavedWeights(stage.layout))
        await put_snapshot(self._store, stage.layout, candidate.step, saved.get_snapshot())
        return saved.root

    async def _store_update(self, attempt: Attempt, stage: StageCopy) -> bytes:
        candidate = attempt.request.candidate
        await stage.wait_for_step(-1)  # A stage that is not cached is loaded during the download.
        tiles = self._get_tiles(candidate)
        update = await self._download_update(attempt, stage, tiles)
        upload = self._tasks.spawn(put_update(self._store, candidate.stage_index, candidate.step, update))
        try:
            attempt.reason = f"it is loading step {candidate.step - 1} from the store, or computing the root"
            tile_roots = await tiles.compute_roots(list(map(bytes, update.chunks)))
            await asyncio.to_thread(stage.checkpoints.put_update, candidate.step, update)
            summary = StepSummary(candidate.step, candidate.learning_rate, update.root, hash_bytes(tile_roots))
            stage.candidate_roots = summary, tile_roots
            attempt.reason = "it is writing to the store"
            await complete_despite_cancellation(self._repairs[candidate.stage_index].secure_latest_step())
            if stage.checkpoints.is_snapshot_step(candidate.step):  # This bounds the updates that rebuild any step.
                await stage.store_base(candidate.step - 1)
            await upload
        finally:
            upload.cancel()
        return summary.weights_root

    async def _download_update(self, attempt: Attempt, stage: StageCopy, tiles: CandidateTiles) -> Blob:
        """Every replica has a session with its supervisor, so no broken link excuses a failure on that route."""

        async def request_chunks(node_id: int, message: FetchChunks, timeout_s: float) -> Chunks:
            return await call_proxy(self._endpoint, attempt.supervisor_id, ProxyFetch(node_id, message), timeout_s)

        def keep_tile(digest: bytes, tile: bytes) -> None:
            attempt.tiles[digest], attempt.is_unserved = tile, False

        root = attempt.request.candidate.update_root
        if (empty := Blob([b""] * len(stage.layout.tiles))).root == root:
            return empty
        attempt.reason = "it is downloading the update"
        await self._requests.wait_until(lambda: attempt.request.source_ids or tiles.get_update_root() == root)
        if tiles.get_update_root() == root:
            attempt.is_unserved = False
            return Blob([tiles.payloads[tile.index] for tile in stage.layout.tiles])
        attempt.tiles |= tiles.index_payloads()
        node_ids = attempt.request.source_ids
        sources = [Source(Contact(item, "", 0), functools.partial(request_chunks, item)) for item in node_ids]
        try:
            update = await download_update(self._endpoint, sources, stage.layout, root, attempt.tiles.get, keep_tile)
        except UnavailableError:
            attempt.is_unserved = True
            raise
        attempt.is_unserved, attempt.tiles = False, {}
        for index, payload in enumerate(update.chunks):  # for a revised result
            tiles.add_tile(index, bytes(payload))
        return update
