"""Recomputes the tiles of an earlier process's update, which are not on disk, for the check of a contribution."""

import asyncio
import functools
import time
from collections.abc import Iterator
from pathlib import Path

from swarmpipe.model.gpu.card import Card
from swarmpipe.model.gpu.driver import DeviceError
from swarmpipe.model.gpu.operations import DeviceOperations
from swarmpipe.model.hardware import create_operations
from swarmpipe.model.layout import StageLayout, create_layout
from swarmpipe.model.operations import Operations
from swarmpipe.optimization.local import encode_local_update
from swarmpipe.protocol.blobs import DIGEST_SIZE, Blob, hash_bytes
from swarmpipe.protocol.encoding import decode
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Admission, HopRecord, Receipt, UpdateHeader, WeightsManifest, decode_tokens
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.runtime.events import EventLog
from swarmpipe.runtime.tasks import TaskSet
from swarmpipe.verification.materials import ReplayWeights, TileReader
from swarmpipe.verification.memory import estimate_check_bytes
from swarmpipe.verification.offsets import create_replay_weights
from swarmpipe.verification.replay import PassInputs, replay_passes
from swarmpipe.worker.audit.evidence import EvidenceStore
from swarmpipe.worker.audit.evidence_files import Bundle, Recipe
from swarmpipe.worker.audit.step_download import StepDownloader
from swarmpipe.worker.compute import ComputeThread, Urgency

JOB_KIND = "recomputation"  # Its jobs take turns with the passes, and do not queue behind the audits of others.
MIN_JOB_S = 0.1  # With shorter jobs, the replay of a small model would mostly wait for its turn.


def _run_slices(slices: Iterator[object]) -> bool:
    """Return whether more may remain."""
    end_time = time.monotonic() + MIN_JOB_S
    return any(time.monotonic() > end_time for _ in slices)


class Recomputation:
    """It outlasts a move or new settings, and needs a session only to download a step that the checkpoints lack."""

    def __init__(
        self,
        directory: Path,
        evidence: EvidenceStore,
        compute: ComputeThread,
        events: EventLog,
        tasks: TaskSet,
        card: Card | None = None,
        downloader: StepDownloader | None = None,
    ) -> None:
        self._directory = directory
        self._evidence = evidence
        self._compute = compute
        self._events = events
        self._tasks = tasks
        self._card = card
        self._downloader = downloader
        self._download_lock = asyncio.Lock()
        self._running: dict[Bundle, asyncio.Task[None]] = {}

    async def restore_tiles(self, root: bytes) -> None:
        """Return once find_recomputable(root) is None, or raise UnavailableError. The work outlasts a cancellation."""
        if bundle := self._evidence.find_recomputable(root):
            if bundle not in self._running:
                self._running[bundle] = self._tasks.spawn(self._recompute_tiles(bundle))
            await asyncio.wait([self._running[bundle]])
            if self._evidence.find_recomputable(root):
                raise UnavailableError(f"the tiles {root.hex()[:16]} could not be recomputed yet")

    async def _recompute_tiles(self, bundle: Bundle) -> None:
        try:
            recipe, header = decode(bundle.recipe, Recipe), self._read_header(bundle.key.evidence_id)
            layout = create_layout(recipe.config, header.stage_index)
            readers = {history[-1].step: await self._open_step(layout, history) for history in recipe.histories}
            async with self._evidence.replay_lock:
                slices = self._replay_update(bundle, layout, header, readers)
                while await self._compute.run(Urgency.PASS, JOB_KIND, _run_slices, slices):
                    pass
            self._events.emit("tiles_recomputed", update_id=bundle.key.evidence_id)
        except (OSError, MemoryError, DeviceError, UnavailableError) as error:  # The next request tries again.
            self._events.emit("recomputation_failed", update_id=bundle.key.evidence_id, reason=str(error))
        except (ProtocolError, FloatingPointError) as error:
            self._events.emit("recomputation_failed", update_id=bundle.key.evidence_id, reason=str(error))
            bundle.is_complete = False
        finally:
            self._evidence.heap_budget.release_bytes(bundle)
            del self._running[bundle]

    async def _open_step(self, layout: StageLayout, history: list[StepSummary]) -> TileReader:
        """Return the last step of history. Raises ProtocolError if neither this disk nor any source has it."""

        def rebuild_step() -> SavedWeights | None:
            directory = get_checkpoint_directory(self._directory, layout.stage_index)
            return Checkpoints(directory, layout).rebuild_step(history)

        saved = await self._compute.run_beside(JOB_KIND, rebuild_step)
        if saved is None and self._downloader:
            async with self._download_lock:  # The previous holder may have downloaded the same step.
                saved = await self._compute.run_beside(JOB_KIND, rebuild_step)
                if saved is None and await self._downloader.download_step(layout, history[-1]):
                    self._events.emit("checked_step_downloaded", step=history[-1].step)
                    saved = await self._compute.run_beside(JOB_KIND, rebuild_step)
        if saved is None:
            raise ProtocolError(f"the files of step {history[-1].step} are missing or unreadable")
        return saved.open_step(saved.step)

    def _replay_update(
        self, bundle: Bundle, layout: StageLayout, header: UpdateHeader, readers: dict[int, TileReader]
    ) -> Iterator[object]:
        """Yield after each slice of work. Raises ProtocolError if the result is not the signed one."""
        budget = self._evidence.heap_budget
        budget.reserve_bytes(bundle, estimate_check_bytes(layout))
        operations: Operations = (self._card and self._card.open_replay(layout)) or create_operations(
            layout.config.model.arithmetic
        )
        accumulator = operations.create_sums(layout.parameter_count)
        yield from replay_passes(layout, operations, self._list_passes(layout, header, readers), accumulator)
        if (tiles := budget.create_blob(encode_local_update(layout, accumulator))).root != header.tiles_root:
            if self._card and isinstance(operations, DeviceOperations):
                self._card.report_mismatch(f"update {header.sequence}")
            raise ProtocolError(f"update {header.sequence} differs from its replay")
        bundle.tiles = self._evidence.register(tiles)

    def _list_passes(
        self, layout: StageLayout, header: UpdateHeader, readers: dict[int, TileReader]
    ) -> list[PassInputs]:
        config, passes = layout.config, []

        @functools.cache
        def read_weights(weights_id: bytes) -> ReplayWeights:
            manifest = decode(self._get_blob(weights_id).chunks[0], WeightsManifest)
            roots = [self._read_header(signed.read(Admission).update_id).offset_root for signed in manifest.admissions]
            offsets = [(root, self._get_blob(root).chunks) for root in roots]
            return create_replay_weights(config, manifest, readers[manifest.step], offsets)

        for chunk in self._get_blob(header.hops_root).chunks:
            receipt, count = decode(chunk, HopRecord).backward.read(Receipt), config.pipeline.sequence_chunk_count
            ids, roots = receipt.weights_ids, (receipt.input_root, receipt.gradient_root)
            weights = [read_weights(ids[start : start + DIGEST_SIZE]) for start in range(0, len(ids), DIGEST_SIZE)]
            tokens = decode_tokens(config, bytes(self._get_blob(hash_bytes(receipt.token_digest)).chunks[0]))
            inputs, gradient = (self._get_blob(root).chunks if root else None for root in roots)
            passes.append(PassInputs(receipt.batch_id, tokens, inputs, gradient, weights[:count], weights[count:]))
        return passes

    def _read_header(self, update_id: bytes) -> UpdateHeader:
        return decode(self._get_blob(update_id).chunks[0], Signed).read(UpdateHeader)

    def _get_blob(self, root: bytes) -> Blob:
        if (blob := self._evidence.get(root)) is None:
            raise ProtocolError(f"blob {root.hex()[:16]} is missing")
        return blob
