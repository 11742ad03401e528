"""Keeps a file of any size in a Store, as the objects NAME/000000, NAME/000001 and so on.

Part 0 starts with the part count and is written last, and a deletion starts with it. A file exists only if it is
whole: the store has each of those parts. Only a read shows whether they are intact.
"""

import asyncio
import contextlib
import itertools
import secrets
import struct
from collections import deque
from collections.abc import AsyncIterator, Iterable, Iterator
from pathlib import Path
from typing import Any

from swarmpipe.protocol.blobs import Chunk
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.storage.files import TEMPORARY_SUFFIX, create_directory
from swarmpipe.store.base import MAX_OBJECT_BYTES, LostObjectError, Store, require_object

PART_COUNT = struct.Struct("<Q")
PART_BYTES = MAX_OBJECT_BYTES - PART_COUNT.size
MAX_OPEN_REQUESTS = 4  # of one file


def get_part_key(name: str, index: int) -> str:
    return f"{name}/{index:06d}"


def get_file_name(key: str) -> str:
    return key.rpartition("/")[0]


def is_first_part(key: str) -> bool:
    return key == get_part_key(get_file_name(key), 0)


async def select_whole_files(store: Store, keys: Iterable[str]) -> dict[str, list[str]]:
    """Return the keys of each whole file in a listing, by its name. It costs one small request for each file."""
    listed_keys = set(keys)

    def list_consecutive_parts(name: str) -> list[str]:
        part_keys = (get_part_key(name, index) for index in itertools.count())
        return list(itertools.takewhile(listed_keys.__contains__, part_keys))

    files = {
        name: list_consecutive_parts(name) for name in sorted(map(get_file_name, filter(is_first_part, listed_keys)))
    }
    results = await map_concurrently(lambda part_keys: _is_whole(store, part_keys), list(files.values()))
    return dict(itertools.compress(files.items(), results))


async def _is_whole(store: Store, part_keys: list[str]) -> bool:
    """Only the last part can be shorter than PART_BYTES, so the count in the large part 0 is rarely needed."""
    if (byte_count := await store.get_byte_count(part_keys[-1])) is None:
        return False
    if byte_count - PART_COUNT.size * (len(part_keys) == 1) < PART_BYTES:
        return True
    with contextlib.suppress(LostObjectError):
        return get_part_count(await require_object(store, part_keys[0])) <= len(part_keys)
    return False


def get_part_count(first_part: bytes) -> int:
    return int(PART_COUNT.unpack_from(first_part)[0])


async def list_files(store: Store, prefix: str) -> list[str]:
    """Return the names of the whole files under prefix."""
    return list(await select_whole_files(store, await store.list_keys(prefix)))


async def has_file(store: Store, name: str) -> bool:
    return bool(await list_files(store, f"{name}/"))


async def confirm_file(store: Store, name: str) -> bool:
    """Return whether the file is whole, and make it durable if so. A read can find a part whose put never returned."""
    if not await has_file(store, name) or (first_part := await store.get(key := get_part_key(name, 0))) is None:
        return False
    await store.put(key, first_part)
    return True


async def list_file_keys(store: Store, name: str) -> list[str]:
    """Return the keys of a whole file in the order in which to copy them, or none."""
    return (await select_whole_files(store, await store.list_keys(f"{name}/"))).get(name, [])[::-1]


async def put_file(store: Store, name: str, chunks: Iterable[Chunk]) -> None:
    """Store the concatenation of chunks, which are read in a thread."""
    parts = _split_parts(chunks)
    first_part, part_count = await asyncio.to_thread(next, parts), 1
    async with _open_requests() as tasks:
        while len(first_part) == PART_BYTES and (part := await asyncio.to_thread(next, parts, b"")):
            tasks.append(asyncio.create_task(store.put(get_part_key(name, part_count), part)))
            part_count += 1
            if len(tasks) == MAX_OPEN_REQUESTS:
                await tasks.popleft()
        while tasks:
            await tasks.popleft()
    await store.put(get_part_key(name, 0), PART_COUNT.pack(part_count) + first_part)


async def download_file(store: Store, name: str, path: Path) -> bool:
    """Replace path with the file, without fsync. Return False if it has no part 0. Raises LostObjectError."""
    if (first_part := await store.get(get_part_key(name, 0))) is None:
        return False
    part_count = get_part_count(first_part)
    create_directory(path.parent)
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(6)}{TEMPORARY_SUFFIX}")
    try:
        with temporary_path.open("wb") as file:
            await asyncio.to_thread(file.write, memoryview(first_part)[PART_COUNT.size :])
            async with _open_requests() as tasks:
                for index in range(1, part_count):
                    tasks.append(asyncio.create_task(require_object(store, get_part_key(name, index))))
                    while len(tasks) == MAX_OPEN_REQUESTS or (tasks and index == part_count - 1):
                        await asyncio.to_thread(file.write, await tasks.popleft())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return True


@contextlib.asynccontextmanager
async def _open_requests() -> AsyncIterator[deque[asyncio.Task[Any]]]:
    """Yield a queue of tasks, and cancel those that remain in it."""
    tasks: deque[asyncio.Task[Any]] = deque()
    try:
        yield tasks
    finally:
        for task in tasks:
            if not task.cancel() and not task.cancelled():
                task.exception()  # otherwise asyncio logs it


def _split_parts(chunks: Iterable[Chunk]) -> Iterator[bytes]:
    """Yield parts of PART_BYTES, and then a shorter one, which may be empty."""
    buffer = bytearray()
    for chunk in chunks:
        view = memoryview(chunk).cast("B")
        while len(view) >= (free_bytes := PART_BYTES - len(buffer)):
            yield bytes(buffer) + view[:free_bytes]
            buffer, view = bytearray(), view[free_bytes:]
        buffer += view
    yield bytes(buffer)
