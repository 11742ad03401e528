"""A stage's saved steps in the store.

steps/STAGE/STEP/update-ROOT is a published update, and steps/STAGE/STEP/snapshot-ROOT the weights of a step. Both have
the format of storage/blob_directory.py. The log names the roots, so the files of an uncommitted round are never read.
A step is rebuilt from its base, the latest snapshot at or before it, and the updates since.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal, Self

from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.blobs import Blob, Chunk, get_digest, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.blob_directory import encode_table
from swarmpipe.storage.checked_blobs import ChunkHasher, DamagedFileError
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import confirm_file, download_file, list_file_keys, list_files, put_file

STEPS_PREFIX = "steps/"


class MissingStepError(Exception):
    """The store proves that it cannot rebuild a step: it was released, or never saved."""


@dataclass(frozen=True, order=True)
class StepFile:
    stage_index: int
    step: int
    kind: Literal["update", "snapshot"]
    root: bytes

    @property
    def name(self) -> str:
        return f"{get_stage_prefix(self.stage_index)}{self.step:010d}/{self.kind}-{self.root.hex()}"

    @classmethod
    def parse_name(cls, name: str) -> Self:
        _, stage_index, step, file_name = name.split("/")
        kind, root = file_name.split("-")
        return cls(int(stage_index), int(step), "update" if kind == "update" else "snapshot", bytes.fromhex(root))

    @classmethod
    def for_update(cls, stage_index: int, summary: StepSummary) -> Self:
        return cls(stage_index, summary.step, "update", summary.update_root)

    @classmethod
    def for_snapshot(cls, stage_index: int, summary: StepSummary) -> Self:
        return cls(stage_index, summary.step, "snapshot", summary.weights_root)


def get_stage_prefix(stage_index: int) -> str:
    return f"{STEPS_PREFIX}{stage_index:03d}/"


async def put_update(store: Store, stage_index: int, step: int, update: Blob) -> None:
    """Raises DamagedFileError if a chunk does not match its digest."""
    sizes = await asyncio.to_thread(lambda: list(map(len, update.chunks)))
    name = StepFile(stage_index, step, "update", update.root).name
    await put_file(store, name, _encode_verified(update, sizes, hash_bytes))


async def put_snapshot(store: Store, layout: StageLayout, step: int, snapshot: Blob) -> None:
    """snapshot is a SavedWeights.get_snapshot(). Raises DamagedFileError if a tile does not match its digest."""
    name = StepFile(layout.stage_index, step, "snapshot", snapshot.root).name
    await put_file(store, name, _encode_verified(snapshot, [4 * tile.size for tile in layout.tiles], hash_weight_tile))


async def list_step_files(store: Store, stage_index: int) -> list[StepFile]:
    """Return the complete files, those of uncommitted rounds included."""
    return list(map(StepFile.parse_name, await list_files(store, get_stage_prefix(stage_index))))


async def select_committed_files(archive: Archive, files: Iterable[StepFile]) -> set[StepFile]:
    """Return those of files that the log names. Their steps must be saved.

    A saved step has its file, so the only update of a step without a snapshot needs no read of its large record.
    """
    groups = defaultdict[tuple[int, int], list[StepFile]](list)
    for file in files:
        groups[file.stage_index, file.step].append(file)
    committed = set()
    for (stage_index, step), group in groups.items():
        if [file.kind for file in group] == ["update"]:
            committed.update(group)
            continue
        for summary in await archive.run_in_thread(read_summaries, archive, stage_index, range(step, step + 1)):
            logged = {StepFile.for_update(stage_index, summary), StepFile.for_snapshot(stage_index, summary)}
            committed.update(logged.intersection(group))
    return committed


async def list_stored_steps(store: Store, archive: Archive, stage_index: int, last_step: int) -> set[int]:
    """Return the saved steps up to last_step whose files are in the store."""
    files = [file for file in await list_step_files(store, stage_index) if file.step <= last_step]
    steps: set[int] = set()
    for file in sorted(await select_committed_files(archive, files)):
        if file.kind == "snapshot" or file.step - 1 in steps:
            steps.add(file.step)
    return steps


async def find_history(
    store: Store, archive: Archive, layout: StageLayout, step: int, recent: Sequence[StepSummary] = ()
) -> list[StepSummary]:
    """Return the steps from the base of step up to step. Raises MissingStepError."""
    stage_index, interval = layout.stage_index, layout.config.membership.snapshot_steps
    history: list[StepSummary] = []
    while (stop := step + 1 - len(history)) > 0:
        steps = range((stop - 1) // interval * interval, stop)
        for summary in reversed(await archive.run_in_thread(read_summaries, archive, stage_index, steps, recent)):
            if summary.step != step - len(history):
                break
            history.append(summary)
            names = await list_files(store, f"{get_stage_prefix(stage_index)}{summary.step:010d}/")
            if StepFile.for_snapshot(stage_index, summary).name in names:
                return history[::-1]
            if StepFile.for_update(stage_index, summary).name not in names:
                raise MissingStepError(f"the store does not retain step {step} of stage {stage_index}")
        if step + 1 - len(history) != steps.start:
            break
    raise MissingStepError(f"the log has no step {step - len(history)}")


def list_needed_files(stage_index: int, history: Sequence[StepSummary]) -> list[StepFile]:
    """history is a result of find_history."""
    updates = [StepFile.for_update(stage_index, summary) for summary in history[1:]]
    return [StepFile.for_snapshot(stage_index, history[0]), *updates]


async def list_step_keys(store: Store, archive: Archive, layout: StageLayout, step: int) -> list[str]:
    """Return the keys that rebuild one stage of step, in the order in which to copy them. Raises MissingStepError."""
    files = list_needed_files(layout.stage_index, await find_history(store, archive, layout, step))
    return [key for file in files for key in await list_file_keys(store, file.name)]


async def confirm_snapshot(store: Store, stage_index: int, summary: StepSummary) -> bool:
    return await confirm_file(store, StepFile.for_snapshot(stage_index, summary).name)


async def fetch_update(store: Store, cache: Checkpoints, summary: StepSummary) -> Blob:
    """Return the update from cache, after copying it there if it is missing or damaged."""
    if (update := await asyncio.to_thread(cache.get_update, summary)) is None:
        file = StepFile.for_update(cache.layout.stage_index, summary)
        await _download_step_file(store, cache, file)
        update = _require_intact(await asyncio.to_thread(cache.get_update, summary), file)
    return update


async def fetch_snapshot(store: Store, cache: Checkpoints, summary: StepSummary) -> Blob:
    """Like fetch_update."""
    if (snapshot := await asyncio.to_thread(cache.get_snapshot, summary)) is None:
        file = StepFile.for_snapshot(cache.layout.stage_index, summary)
        await _download_step_file(store, cache, file)
        snapshot = _require_intact(await asyncio.to_thread(cache.get_snapshot, summary), file)
    return snapshot


async def load_step(
    store: Store, archive: Archive, cache: Checkpoints, step: int, recent: Sequence[StepSummary] = ()
) -> SavedWeights:
    """Return one stage of a saved step, checked against the log. It reads from files in cache.

    Raises MissingStepError, UnavailableError, or OSError for the cache.
    """
    base, *later = await find_history(store, archive, cache.layout, step, recent)
    saved, snapshot = SavedWeights(cache.layout), await fetch_snapshot(store, cache, base)
    saved.load_snapshot(base.step, snapshot.chunks, snapshot.digests)
    for summary in later:
        update = await fetch_update(store, cache, summary)
        await asyncio.to_thread(saved.advance, summary, update, b"" if summary.step == step else None)
    if later and saved.root != later[-1].weights_root:
        raise DamagedFileError(f"the rebuilt step {step} of stage {cache.layout.stage_index} does not match the log")
    return saved


async def _download_step_file(store: Store, cache: Checkpoints, file: StepFile) -> None:
    if not await download_file(store, file.name, cache.get_path(file.step - (file.kind == "update"), file.root)):
        raise MissingStepError(f"the store does not retain step {file.step} of stage {file.stage_index}")


def _require_intact(blob: Blob | None, file: StepFile) -> Blob:
    if blob is None:
        raise UnavailableError(f"the copy of {file.name} from the store does not match its root")
    return blob


def _encode_verified(blob: Blob, chunk_sizes: Sequence[int], hash_chunk: ChunkHasher) -> Iterator[Chunk]:
    """A key has only one possible content, so nothing unverified may be written under it."""
    yield encode_table(chunk_sizes, blob.digests)
    for index, chunk in enumerate(blob.chunks):
        if hash_chunk(chunk) != get_digest(blob.digests, index):
            raise DamagedFileError(f"chunk {index} of blob {blob.root.hex()[:16]} does not match its digest")
        yield chunk
