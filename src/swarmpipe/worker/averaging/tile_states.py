"""The outer optimizer states that a replica holds, as an aggregator or as an auditor."""

import asyncio
import contextlib
from collections.abc import Collection
from pathlib import Path

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.session_messages import ROOT_PREFIX_SIZE
from swarmpipe.storage.blob_directory import BlobDirectory
from swarmpipe.storage.files import delete_file

RETAINED_PLAN_COUNT = 2  # a new state is kept for this many further plans, by which time the log names it or never will


class TileStates:
    """States are content-addressed, so a redone round starts from the parent step's state."""

    def __init__(self, directory: Path) -> None:
        self.blobs = BlobDirectory(directory)
        self._plan_count = 0
        self.sizes = {  # in bytes, by root
            root: size for root in self.blobs.list_roots() if (size := self.blobs.get_byte_count(root)) is not None
        }
        self._expiry_counts = dict.fromkeys(self.sizes, RETAINED_PLAN_COUNT)
        self._unwritten: dict[bytes, Blob] = {}

    def list_roots(self) -> list[bytes]:
        return list(self._expiry_counts)

    def add(self, state: Blob) -> None:
        """Hold state in memory, until write moves it to the disk."""
        self._expiry_counts[state.root] = self._plan_count + RETAINED_PLAN_COUNT
        self._unwritten[state.root] = state
        self.sizes[state.root] = state.byte_count

    async def write(self, state: Blob, is_durable: bool) -> None:
        """A state that cannot be written stays in memory, so a full disk never blocks training."""
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self.blobs.put, state, durable=is_durable)
            self._unwritten.pop(state.root, None)
            self._expiry_counts.setdefault(state.root, self._plan_count)
            self.sizes[state.root] = state.byte_count

    async def store(self, state: Blob, is_durable: bool = True) -> None:
        self.add(state)
        await self.write(state, is_durable)

    async def load(self, root: bytes) -> Blob | None:
        if root not in self.sizes:
            return None
        state = self._unwritten.get(root) or await asyncio.to_thread(self.blobs.get_verified, root)
        if state is None:
            self._expiry_counts.pop(root, None)
            self.sizes.pop(root, None)
        return state

    def apply_retention(self, retained_prefixes: Collection[bytes]) -> None:
        """Called for each plan. Deletes the states that the log no longer names, or that a flag has discarded."""
        self._plan_count += 1
        for root, expiry_count in list(self._expiry_counts.items()):
            if expiry_count < self._plan_count and root[:ROOT_PREFIX_SIZE] not in retained_prefixes:
                del self._expiry_counts[root], self.sizes[root]
                self._unwritten.pop(root, None)
                with contextlib.suppress(OSError):
                    delete_file(self.blobs.get_path(root))
