"""Keeps the blobs that a check of this node's statements can request, until the supervisor releases them."""

import asyncio
import contextlib
import math
import threading
import weakref
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.config.run import RunConfig
from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.audit_messages import RetainEvidence
from swarmpipe.protocol.blobs import Blob, Chunk, hash_bytes, merge_partial_blobs
from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.signing import Signed
from swarmpipe.protocol.work import Admission, UpdateHeader
from swarmpipe.runtime.errors import ProtocolError
from swarmpipe.storage.spill import HeapBudget, collect_blob
from swarmpipe.verification.memory import estimate_check_bytes
from swarmpipe.worker.audit.evidence_files import Bundle, BundleKey, EvidenceFiles, Recipe, has_all_chunks
from swarmpipe.worker.work_items import Hop, LocalUpdate, Pass, encode_receipt

FAILOVER_STEPS = 2  # A new supervisor may learn of an open check this many steps after it started.


@dataclass
class UnsavedUpdate:
    """A submitted update that the log has not resolved."""

    update: LocalUpdate
    receipt_ids: list[bytes]
    last_step: int  # The update is stale after this step.
    admission: Signed | None = None


class EvidenceStore:
    """The coroutines and apply_retention belong to the event loop; any thread may call the other methods.

    The index is weak, so a blob is served for as long as anything holds it. A bundle is synced before its
    statement is sent.
    """

    def __init__(self, directory: Path) -> None:
        self.heap_budget = HeapBudget(0, directory)  # Each replica sets it for its stage.
        self.find_history: Callable[[int], list[StepSummary] | None] = lambda step: None  # and this, to Checkpoints'
        self.replay_lock = asyncio.Lock()  # Large replays run one at a time.
        self.admission_count = 0
        self._directory = directory
        self._files = EvidenceFiles(directory)
        self._files_lock = asyncio.Lock()
        self._lock = threading.RLock()
        self._index: weakref.WeakValueDictionary[bytes, Blob] = weakref.WeakValueDictionary()
        self._partial_blobs: weakref.WeakSet[Blob] = weakref.WeakSet()
        self._updates: dict[bytes, UnsavedUpdate] = {}  # by update id
        self._bundles = {bundle.key.evidence_id: bundle for bundle in self._files.load_bundles(self._register_stored)}
        self._round_ids: dict[bytes, bytes] = {}  # by the evidence id of a tile
        self._released: list[Bundle] = []  # These may have files, which the next flush deletes.
        self._failed_pass_id = b""  # the evidence id of the latest pass that sync_pass could not store
        self._syncing_passes: set[Bundle] = set()  # sync_pass is writing these, so they are not released
        self._stored_headers = self._read_stored_headers()  # of earlier processes' updates, by sequence
        # of the latest update, unless its admission has sampled it
        self._last_header = self._stored_headers.get(max(self._stored_headers, default=-1))
        self.backup_steps: Sequence[int] = ()  # of the latest RetainForRestore
        self._held_steps: dict[bytes, int] = {}  # By evidence id, a bundle is not released up to this saved step.

    @property
    def pinned_count(self) -> int:
        return sum(bundle.is_checked for bundle in self._list_bundles())

    @property
    def bundle_count(self) -> int:
        return len(self._bundles)

    @property
    def may_be_checked(self) -> bool:
        """Whether a check is open, or may have opened with an admission that has not arrived."""
        with self._lock:
            return self.pinned_count > 0 or any(unsaved.admission is None for unsaved in self._updates.values())

    @property
    def has_unsynced_pass(self) -> bool:
        """Whether sync_pass has failed, and so has every retry by sync_bundles."""
        return (bundle := self._bundles.get(self._failed_pass_id)) is not None and not bundle.is_synced

    def count_passes(self) -> int:
        return sum(item.key.stage_index is not None and not item.key.tiles_root for item in self._list_bundles())

    def list_evidence_ids(self) -> list[bytes]:
        return [bundle.key.evidence_id for bundle in self._list_bundles() if bundle.is_complete]

    def list_pinned_steps(self, stage_index: int, step_span: int) -> set[int]:
        """Return the saved steps of a stage that an open check can need."""
        bundles = (bundle for bundle in self._list_bundles() if not bundle.is_for_restore)  # A backup has their steps.
        keys = (bundle.key for bundle in bundles if bundle.is_checked or bundle.is_synced)
        return {key.step + offset for key in keys if key.stage_index == stage_index for offset in range(step_span + 1)}

    def register(self, blob: Blob) -> Blob:
        """Index blob and return it, or the equal blob that is already indexed. The caller must keep the result."""
        with self._lock:
            return self._index.setdefault(blob.root, blob)

    def register_chunks(self, chunks: Iterable[Chunk]) -> Blob:
        """Index a copy of chunks. A large one is written to disk only beyond heap_budget."""
        return self.register(collect_blob(chunks, self._directory, self.heap_budget))

    def get(self, root: bytes) -> Blob | None:
        with self._lock:
            if indexed := self._index.get(root):
                return indexed
            parts = [blob for blob in self._partial_blobs if blob.root == root]
        return merge_partial_blobs(parts) if parts else None

    def get_admission(self, update_id: bytes) -> Signed | None:
        return unsaved.admission if (unsaved := self._updates.get(update_id)) else None

    def retain_pass(self, config: RunConfig, hop: Hop, result: Pass) -> Bundle:
        """Keep the evidence of a receipt until the log resolves an admitted update with it, or no check can open."""
        receipt, step = result.receipt, result.receipt.weights_step
        key = BundleKey(encode_receipt(result.signed_receipt).root, step, receipt.stage_index)
        if (bundle := self._bundles.get(key.evidence_id)) and bundle.last_step >= step + config.revertible_step_count:
            return bundle
        tensors = self.register(Blob([hop.tokens])), hop.input, hop.gradient, result.output
        blobs = [*filter(None, tensors), *(blob for weights in result.weights for blob in weights.list_blobs())]
        blobs += [self.register(encode_receipt(signed)) for signed in hop.list_sources()]
        return self._add_bundle(Bundle(key, blobs, step + config.revertible_step_count))

    def sync_pass(self, config: RunConfig, hop: Hop, result: Pass) -> None:
        """Make the evidence of a receipt survive a power cut. After an OSError, it must not be sent. Blocking."""
        with self._lock:
            bundle = self._bundles[self.retain_pass(config, hop, result).key.evidence_id]
            if bundle.is_synced:
                return
            self._syncing_passes.add(bundle)
        if result.output not in (hop.input, hop.gradient) and not bundle.path:
            bundle.unstored_blob = result.output
        try:
            self._files.sync_bundle(bundle)
        except OSError:
            bundle.needs_sync, self._failed_pass_id = True, bundle.key.evidence_id
            raise
        finally:
            self._syncing_passes.discard(bundle)

    def retain_aggregate(
        self, round_step: int, blobs: list[Blob], round_id: bytes = b"", proof_root: bytes = b""
    ) -> bytes:
        """Keep the evidence of a tile until round_step is saved or round_id is abandoned. Return its id for is_synced.

        blobs begins with the inputs and the next optimizer state.
        """
        with self._lock:
            blobs = list(map(self._register_stored, blobs))
        key, next_state = BundleKey(blobs[0].root + blobs[1].root + proof_root, round_step), blobs[1]
        unstored_blob = next_state if blobs.count(next_state) == 1 else None  # It can equal the parent state.
        with self._lock:
            self._add_bundle(Bundle(key, blobs, round_step - 1, needs_sync=True, unstored_blob=unstored_blob))
            self._round_ids[key.evidence_id] = round_id
        return key.evidence_id

    def retain_accusation(self, task_id: bytes, blobs: list[Blob], last_step: int) -> None:
        """Keep the evidence of another node's false statement, so that its signer cannot evade a flag by leaving."""
        with self._lock:
            key = BundleKey(hash_bytes(b"accusation" + task_id), last_step)
            self._add_bundle(Bundle(key, list(map(self._register_stored, blobs)), last_step, needs_sync=True))

    def write_update(self, layout: StageLayout, update: LocalUpdate, hops: Sequence[Hop]) -> None:
        """Keep the evidence of update until the log resolves it. After an OSError, update must not be submitted.

        sync_update must succeed before the submission. Blocking.
        """
        config, header = layout.config, update.header
        with self._lock:
            passes = [self.retain_pass(config, hop, result) for hop in hops for result in hop.list_passes()]
            receipt_ids = [item.key.evidence_id for item in passes]
            last_step = header.version + config.pipeline.max_staleness
            self._updates[update.update_id] = UnsavedUpdate(update, receipt_ids, last_step)
        pass_blobs = (blob for item in passes for blob in item.blobs)
        blobs = dict.fromkeys([update.header_blob, update.hop_records, update.offset, *pass_blobs])
        inputs = {blob for hop in hops for blob in (hop.input, hop.gradient)}
        outputs = {result.output for hop in hops for result in hop.list_passes()} - inputs  # A check compares hashes.
        blobs = dict.fromkeys(blob for blob in blobs if blob not in outputs)
        key = BundleKey(update.update_id, header.version, layout.stage_index, header.tiles_root)
        bundle = Bundle(key, list(blobs), header.version + config.revertible_step_count, needs_sync=True)
        if recipe := self._create_recipe(layout, update, hops):
            bundle.recipe, bundle.tiles = encode(recipe), update.tiles
        elif update.tiles not in blobs:
            bundle.blobs.append(update.tiles)
        try:
            self._files.write_bundle(bundle)
        except OSError:
            with self._lock:
                self._updates.pop(update.update_id, None)
            raise
        self._add_bundle(bundle)

    def _create_recipe(self, layout: StageLayout, update: LocalUpdate, hops: Sequence[Hop]) -> Recipe | None:
        """Return None unless a later process can recompute the tiles from this disk, within the heap budget."""
        steps = {weights.step for hop in hops for result in hop.list_passes() for weights in result.weights}
        histories = list(filter(None, map(self.find_history, sorted(steps))))
        has_memory = estimate_check_bytes(layout) + update.tiles.byte_count <= self.heap_budget.max_bytes
        is_replayable = len(histories) == len(steps)
        return Recipe(layout.config, histories) if has_memory and is_replayable else None

    def find_recomputable(self, tiles_root: bytes) -> Bundle | None:
        """Return the update with these tiles, if a check may read them and only its recipe is left."""
        if self.get(tiles_root):
            return None
        bundles = (bundle for bundle in self._list_bundles() if bundle.key.tiles_root == tiles_root)
        return next((bundle for bundle in bundles if bundle.recipe and bundle.needs_tiles and bundle.is_complete), None)

    def get_last_update(self) -> Signed | None:
        """Return the header of the latest update, if it was not sampled and its evidence is still here."""
        with self._lock:
            return self._last_header if self._last_header and self._last_header.compute_id() in self._bundles else None

    def list_abandoned_headers(self, resolved_sequence: int) -> list[Signed]:
        """Return the headers of the updates that earlier processes have left unresolved, oldest first."""
        return [signed for sequence, signed in sorted(self._stored_headers.items()) if sequence > resolved_sequence]

    def hold_bundles(self, move_step: int) -> None:
        """After a move, the new supervisor lists the former one's last checks only once the log has them."""
        with self._lock:
            self._held_steps = dict.fromkeys(self._bundles, move_step + FAILOVER_STEPS)

    def apply_retention(self, message: RetainEvidence) -> None:
        """Release what message does not list and no supervisor can still select. sync_bundles must follow."""
        with self._lock:
            for signed in message.admissions:
                self._apply_admission(signed)
            self._remove_resolved_updates(message)
            abandoned_ids = set(message.abandoned_round_ids)
            checked_ids = {*message.checked_ids, *message.contributed_ids}
            for evidence_id, bundle in list(self._bundles.items()):
                if bundle.is_checked:
                    bundle.last_step = max(bundle.last_step, message.step + FAILOVER_STEPS)
                bundle.is_checked, bundle.is_for_restore = evidence_id in checked_ids, False
                bundle.needs_tiles = evidence_id in message.contributed_ids
                if not (bundle.needs_tiles or evidence_id in self._updates or evidence_id in message.screened_ids):
                    bundle.tiles = None
                if bundle.check_end_step is not None:
                    bundle.check_end_step = min(bundle.check_end_step, message.step + FAILOVER_STEPS + 1)
                if bundle.is_checked:
                    bundle.needs_sync, bundle.check_end_step = True, math.inf
                elif (
                    evidence_id not in message.screened_ids
                    and message.step > self._held_steps.get(evidence_id, -2)
                    and bundle not in self._syncing_passes
                    and (message.step > bundle.last_step or self._round_ids.get(evidence_id) in abandoned_ids)
                ):
                    start, end = bundle.key.step - 1, bundle.check_end_step  # A tile's key has its unsaved step.
                    bundle.is_for_restore = end is not None and any(start <= step < end for step in self.backup_steps)
                    if not bundle.is_for_restore:
                        self._release_bundle(bundle)

    def sync_unanswered_bundles(self) -> None:
        """Sync every bundle that may be sampled, before this process exits. Blocking."""
        self._sync_bundles(self._list_unsynced_bundles())

    async def sync_bundles(self) -> None:
        """Sync the bundles that are due, and delete the released files. After an OSError, memory serves them."""
        async with self._files_lock:
            await self._delete_released_files()
            if bundles := self._list_unsynced_bundles():
                await asyncio.to_thread(self._sync_bundles, bundles)
                await self._delete_released_files()
            if self.backup_steps:
                await self._write_check_steps()

    async def _write_check_steps(self) -> None:
        """A later process could otherwise not tell which bundles a backup needs, and would have to keep them all."""
        bundles = self._list_bundles()
        steps = {item.key.evidence_id: item.check_end_step for item in bundles if item.check_end_step is not None}
        if steps != self._files.check_steps:
            with contextlib.suppress(OSError):  # The next call tries again.
                await asyncio.to_thread(self._files.write_check_steps, steps)

    async def _delete_released_files(self) -> None:
        released, self._released = [bundle for bundle in self._released if bundle.path], []
        if released:
            await asyncio.to_thread(lambda: list(map(self._files.release_bundle, released)))

    async def sync_update(self, update_id: bytes) -> bool:
        """Return whether the evidence of this update survives a power cut. A later call tries again."""
        await self.sync_bundles()
        return self.is_synced(update_id)

    def is_synced(self, evidence_id: bytes) -> bool:
        return (bundle := self._bundles.get(evidence_id)) is not None and bundle.is_synced

    def _apply_admission(self, signed: Signed) -> None:
        admission = signed.read(Admission)
        if (unsaved := self._updates.get(admission.update_id)) and unsaved.admission is None:
            unsaved.admission = signed
            self.admission_count += 1
            self._last_header = None if admission.is_sampled else unsaved.update.signed_header

    def _read_stored_headers(self) -> dict[int, Signed]:
        """Return by sequence the headers of the updates that earlier processes have stored completely."""
        headers: dict[int, Signed] = {}
        for blob in filter(None, map(self.get, self.list_evidence_ids())):
            with contextlib.suppress(ProtocolError):
                signed = decode(blob.chunks[0], Signed)
                headers[signed.read(UpdateHeader).sequence] = signed
        return headers

    def _remove_resolved_updates(self, message: RetainEvidence) -> None:
        """The receipts of an admitted update are matched, so they are checked only with it.

        A salvage commits to the same receipts in a later update, whose admission may select them again.
        """
        matched_ids: set[bytes] = set()
        for update_id, unsaved in list(self._updates.items()):
            if unsaved.update.header.sequence <= message.resolved_sequence or unsaved.last_step < message.step:
                del self._updates[update_id]
                matched_ids.update(unsaved.receipt_ids if unsaved.admission else ())
                if unsaved.admission and not unsaved.admission.read(Admission).is_sampled:
                    matched_ids.add(update_id)
        if matched_ids:
            matched_ids.difference_update(*(unsaved.receipt_ids for unsaved in self._updates.values()))
        for bundle in filter(None, map(self._bundles.get, matched_ids)):
            bundle.last_step = -1

    def _add_bundle(self, bundle: Bundle) -> Bundle:
        with self._lock:
            indexed = self._bundles.setdefault(bundle.key.evidence_id, bundle)
            indexed.last_step = max(indexed.last_step, bundle.last_step)
        return bundle

    def _release_bundle(self, bundle: Bundle) -> None:
        del self._bundles[bundle.key.evidence_id]
        self._round_ids.pop(bundle.key.evidence_id, None)
        if bundle.path or self._files_lock.locked():
            self._released.append(bundle)

    def _register_stored(self, blob: Blob) -> Blob:
        if has_all_chunks(blob):
            return self.register(blob)
        self._partial_blobs.add(blob)
        return blob

    def _list_bundles(self) -> list[Bundle]:
        with self._lock:
            return list(self._bundles.values())

    def _list_unsynced_bundles(self) -> list[Bundle]:
        return [bundle for bundle in self._list_bundles() if bundle.needs_sync and not bundle.is_synced]

    def _sync_bundles(self, bundles: Iterable[Bundle]) -> None:
        for bundle in bundles:
            with contextlib.suppress(OSError):
                self._files.sync_bundle(bundle)
