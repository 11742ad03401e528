"""A stage's saved steps in the store.

steps/STAGE/STEP/update-ROOT is a published update, and steps/STAGE/STEP/snapshot-ROOT the weights of a step. Both have
the format of storage/blob_directory.py. The log names the roots, so the files of an uncommitted round are never read.
A step is rebuilt from its base, the latest readable snapshot at or before it, and the updates since.
"""

import asyncio
import re
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, Self

from swarmpipe.model.layout import StageLayout
from swarmpipe.protocol.blobs import Blob, Chunk, get_digest, hash_bytes
from swarmpipe.protocol.session_messages import StepSummary
from swarmpipe.protocol.weights_tree import hash_weight_tile
from swarmpipe.replication.checkpoints import Checkpoints
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog.history_copy import read_with_records
from swarmpipe.runlog.replica import read_summaries
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.archive import Archive
from swarmpipe.storage.blob_directory import encode_table
from swarmpipe.storage.checked_blobs import ChunkHasher, DamagedFileError
from swarmpipe.store.base import AbsentObjectError, DamagedObjectError, LostObjectError, Store
from swarmpipe.store.blobs import (
    download_file,
    get_file_name,
    list_file_keys,
    put_file,
    select_whole_files,
)

STEPS_PREFIX = "steps/"
_NAME_PATTERN = re.compile(STEPS_PREFIX + r"(\d{3})/(\d{10})/(update|snapshot)-((?:[0-9a-f]{2})*)", re.ASCII)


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
    def parse_name(cls, name: str) -> Self | None:
        """Return None for any other name, since other programs may write to a bucket."""
        if not (match := _NAME_PATTERN.fullmatch(name)):
            return None
        stage_index, step, kind, root = match.groups()
        return cls(int(stage_index), int(step), "update" if kind == "update" else "snapshot", bytes.fromhex(root))

    @classmethod
    def for_update(cls, stage_index: int, summary: StepSummary) -> Self:
        return cls(stage_index, summary.step, "update", summary.update_root)

    @classmethod
    def for_snapshot(cls, stage_index: int, summary: StepSummary) -> Self:
        return cls(stage_index, summary.step, "snapshot", summary.weights_root)


def get_stage_prefix(stage_index: int) -> str:
    return f"{STEPS_PREFIX}{stage_index:03d}/"


def list_logged_files(stage_index: int, history: Iterable[StepSummary]) -> list[StepFile]:
    """Return the update and the snapshot of each step. Few steps have a snapshot, and a rollback's has no update."""
    kinds = StepFile.for_update, StepFile.for_snapshot
    return [kind(stage_index, summary) for summary in history for kind in kinds]


def get_cache_path(cache: Checkpoints, file: StepFile) -> Path:
    return cache.get_path(file.step - (file.kind == "update"), file.root)


def read_cached_file(cache: Checkpoints, file: StepFile) -> Blob | None:
    """Return the file if cache has an intact copy. Blocking."""
    summary = StepSummary(file.step, 0.0, file.root, file.root)
    return cache.get_update(summary) if file.kind == "update" else cache.get_snapshot(summary)


async def put_update(store: Store, stage_index: int, step: int, update: Blob) -> None:
    """Raises DamagedFileError if a chunk does not match its digest."""
    sizes = await asyncio.to_thread(lambda: list(map(len, update.chunks)))
    name = StepFile(stage_index, step, "update", update.root).name
    await put_file(store, name, _encode_verified(update, sizes, hash_bytes))


async def put_snapshot(store: Store, layout: StageLayout, step: int, snapshot: Blob) -> None:
    """snapshot is a SavedWeights.get_snapshot(). Raises DamagedFileError if a tile does not match its digest."""
    name = StepFile(layout.stage_index, step, "snapshot", snapshot.root).name
    await put_file(store, name, _encode_verified(snapshot, [4 * tile.size for tile in layout.tiles], hash_weight_tile))


async def list_stage_keys(store: Store, stage_index: int, first_step: int = 0) -> dict[StepFile, list[str]]:
    """Return the keys of each file from first_step on, incomplete ones and those of uncommitted rounds included."""
    prefix, keys = get_stage_prefix(stage_index), defaultdict[str, list[str]](list)
    for key in await store.list_keys(prefix, f"{prefix}{first_step:010d}" if first_step > 0 else ""):
        if key.rpartition("/")[2].isdigit():
            keys[get_file_name(key)].append(key)
    return {file: file_keys for name, file_keys in keys.items() if (file := StepFile.parse_name(name))}


async def select_whole_step_files(
    store: Store, keys: Mapping[StepFile, Sequence[str]], files: Collection[StepFile]
) -> set[StepFile]:
    """Return those of files of which the store has every part. keys is a result of list_stage_keys."""
    names = await select_whole_files(store, [key for file in files for key in keys.get(file, ())])
    return {file for file in files if file.name in names}


async def select_confirmed_step_files(
    store: Store, keys: Mapping[StepFile, Sequence[str]], files: Collection[StepFile]
) -> tuple[set[StepFile], list[UnavailableError]]:
    """Like select_whole_step_files, for a caller that can put a file again. A failed request omits only its file."""
    errors: list[UnavailableError] = []

    async def select_file(file: StepFile) -> set[StepFile]:
        try:
            return await select_whole_step_files(store, keys, [file])
        except UnavailableError as error:
            errors.append(error)
            return set()

    return set().union(*await map_concurrently(select_file, sorted(keys.keys() & files))), errors


async def select_committed_files(store: Store, archive: Archive, files: Iterable[StepFile]) -> set[StepFile]:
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
        for summary in await read_with_records(store, archive, read_summaries, stage_index, range(step, step + 1)):
            committed.update(set(group).intersection(list_logged_files(stage_index, [summary])))
    return committed


def select_rebuilt_steps(files: Iterable[StepFile]) -> set[int]:
    """Return the steps that these committed files of one stage rebuild."""
    steps: set[int] = set()
    for file in sorted(files):
        if file.kind == "snapshot" or file.step - 1 in steps:
            steps.add(file.step)
    return steps


async def list_stored_steps(
    store: Store, archive: Archive, stage_index: int, last_step: int, first_step: int = 0
) -> set[int]:
    """Return the saved steps that the store's whole files from first_step to last_step rebuild."""
    keys = await list_stage_keys(store, stage_index, first_step)
    committed = await select_committed_files(store, archive, [file for file in keys if file.step <= last_step])
    return select_rebuilt_steps(await select_whole_step_files(store, keys, committed))


async def find_history(
    store: Store, archive: Archive, layout: StageLayout, step: int, recent: Sequence[StepSummary] = ()
) -> list[StepSummary]:
    """Return the steps from the base of step up to step, whose files are whole. Raises MissingStepError."""
    keys = await list_stage_keys(store, layout.stage_index)
    return await _trace_history(
        store, archive, layout, step, recent, lambda files: select_whole_step_files(store, keys, files)
    )


async def _trace_history(
    store: Store,
    archive: Archive,
    layout: StageLayout,
    step: int,
    recent: Sequence[StepSummary],
    select_files: Callable[[list[StepFile]], Awaitable[set[StepFile]]],
) -> list[StepSummary]:
    """Like find_history. select_files returns the usable ones of the files of one snapshot interval."""
    stage_index, interval = layout.stage_index, layout.config.membership.snapshot_steps
    history: list[StepSummary] = []
    while (stop := step + 1 - len(history)) > 0:
        steps = range((stop - 1) // interval * interval, stop)
        summaries = await read_with_records(store, archive, read_summaries, stage_index, steps, recent)
        files = await select_files(list_logged_files(stage_index, summaries))
        for summary in reversed(summaries):
            if summary.step != step - len(history):
                break
            history.append(summary)
            if StepFile.for_snapshot(stage_index, summary) in files:
                return history[::-1]
            if StepFile.for_update(stage_index, summary) not in files:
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


async def fetch_file(store: Store, cache: Checkpoints, file: StepFile) -> Blob:
    """Return the file from cache, after copying it there if it is missing or damaged. Raises LostObjectError."""
    if (blob := await asyncio.to_thread(read_cached_file, cache, file)) is None:
        if not await download_file(store, file.name, get_cache_path(cache, file)):
            raise AbsentObjectError(f"the store lacks {file.name}")
        if (blob := await asyncio.to_thread(read_cached_file, cache, file)) is None:
            raise UnavailableError(f"the copy of {file.name} from the store does not match its root")
    return blob


async def fetch_history(
    store: Store, archive: Archive, cache: Checkpoints, step: int, recent: Sequence[StepSummary] = ()
) -> list[tuple[StepSummary, Blob]]:
    """Return the base of step with its snapshot, and each later step with its update, from cache or the store.

    A snapshot that proves to be damaged or released is replaced by the previous one and the updates between them.
    Raises MissingStepError, or DamagedObjectError if damage is the cause.
    """
    stage_index, interval = cache.layout.stage_index, cache.layout.config.membership.snapshot_steps
    errors: dict[StepFile, LostObjectError] = {}

    async def select_files(files: list[StepFile]) -> set[StepFile]:
        own_files = [file for file in files if file.step // interval == step // interval]  # a segment of cache
        cached = await asyncio.to_thread(lambda: {file for file in own_files if get_cache_path(cache, file).exists()})
        return cached.union(keys.keys() & files).difference(errors)

    while True:
        keys = await list_stage_keys(store, stage_index)
        try:
            history = await _trace_history(store, archive, cache.layout, step, recent, select_files)
        except MissingStepError as error:
            raise next((item for item in errors.values() if isinstance(item, DamagedObjectError)), error) from None
        blobs = []
        for file in list_needed_files(stage_index, history):
            try:
                blobs.append(await fetch_file(store, cache, file))
            except LostObjectError as error:
                errors[file] = error
                break
        else:
            return list(zip(history, blobs, strict=True))


async def load_step(
    store: Store, archive: Archive, cache: Checkpoints, step: int, recent: Sequence[StepSummary] = ()
) -> SavedWeights:
    """Return one stage of a saved step, checked against the log. It reads from files in cache.

    Raises MissingStepError, UnavailableError, or OSError for the cache.
    """
    (base, snapshot), *later = await fetch_history(store, archive, cache, step, recent)
    saved = SavedWeights(cache.layout)
    saved.load_snapshot(base.step, snapshot.chunks, snapshot.digests)
    for summary, update in later:
        await asyncio.to_thread(saved.advance, summary, update, b"" if summary.step == step else None)
    if later and saved.root != later[-1][0].weights_root:
        raise DamagedFileError(f"the rebuilt step {step} of stage {cache.layout.stage_index} does not match the log")
    return saved


def _encode_verified(blob: Blob, chunk_sizes: Sequence[int], hash_chunk: ChunkHasher) -> Iterator[Chunk]:
    """A key has only one possible content, so nothing unverified may be written under it."""
    yield encode_table(chunk_sizes, blob.digests)
    for index, chunk in enumerate(blob.chunks):
        if hash_chunk(chunk) != get_digest(blob.digests, index):
            raise DamagedFileError(f"chunk {index} of blob {blob.root.hex()[:16]} does not match its digest")
        yield chunk
