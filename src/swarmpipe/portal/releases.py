"""Serves the latest release from a copy on the portal's disk, so that no download causes a request to the lab."""

import asyncio
import contextlib
import hashlib
import math
import time
from collections.abc import Callable, Collection
from pathlib import Path

from aiohttp import web

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.storage.files import sync_file, write_durably
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import download_file
from swarmpipe.store.releases import ReleaseIndex, fetch_latest_index, get_build_key

POLL_INTERVAL_S = 2.0
VERIFICATION_INTERVAL_S = 60.0
INDEX_FILE_NAME = "index"


def _has_hash(path: Path, build_name: str) -> bool:
    with contextlib.suppress(OSError), path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest() == build_name.partition(".")[0]
    return False


class ReleaseMirror:
    def __init__(self, store: Store, directory: Path, log_line: Callable[[str], None]) -> None:
        self.error = ""  # of the latest poll
        self._store = store
        self._log_line = log_line
        self._directory = directory
        self._index: ReleaseIndex | None = None
        with contextlib.suppress(OSError, ProtocolError):
            self._index = decode((directory / INDEX_FILE_NAME).read_bytes(), ReleaseIndex)

    def has_release(self) -> bool:
        return self._index is not None

    async def poll_store(self) -> None:
        """The copy stays available while the lab is down, as during its upgrade."""
        verification_time = -math.inf
        while True:
            delay_s, index = POLL_INTERVAL_S, None
            try:
                is_due = time.monotonic() >= verification_time + VERIFICATION_INTERVAL_S
                index = await fetch_latest_index(self._store, None if is_due else self._index)
                if index and (is_due or index != self._index):
                    await self._copy_builds(index)
                    verification_time = time.monotonic()
                self.error = ""
            except (UnavailableError, OSError, ProtocolError) as error:
                self.error = f"cannot copy the latest release: {error}"
                if index and self._index not in (None, index):
                    # The latest release may withdraw the served one, whose builds may take the space that it needs.
                    self._index = None
                    self._delete_files(index.build_names)
                elif not isinstance(error, UnavailableError):  # Another download would fail in the same way.
                    delay_s = VERIFICATION_INTERVAL_S
            await asyncio.sleep(delay_s)

    async def _copy_builds(self, index: ReleaseIndex) -> None:
        for name in index.build_names:
            if not await asyncio.to_thread(_has_hash, path := self._directory / name, name):
                if path.exists():
                    self._log_line(f"{path} is damaged; copying it again")
                    path.unlink()
                partial_path = self._directory / "partial"
                if not await download_file(self._store, get_build_key(name), partial_path):
                    raise UnavailableError(f"the store lacks {name}; repeat `swarmpipe admin release`")
                if not await asyncio.to_thread(_has_hash, partial_path, name):
                    raise ProtocolError(f"the store's {name} is damaged; publish a higher version")
                await asyncio.to_thread(sync_file, partial_path)
                partial_path.replace(path)
        await asyncio.to_thread(write_durably, self._directory / INDEX_FILE_NAME, [encode(index)])
        self._index = index
        self._delete_files([INDEX_FILE_NAME, *index.build_names])

    def _delete_files(self, kept_names: Collection[str]) -> None:
        for path in self._directory.glob("*"):
            if path.name not in kept_names:
                with contextlib.suppress(OSError):
                    path.unlink()

    async def send_file(self, request: web.Request) -> web.StreamResponse:
        name, index = request.match_info["name"], self._index
        if index and name in index.small_files:
            return web.Response(body=index.small_files[name], content_type="text/plain", charset="utf-8")
        if index and name in index.build_names:
            headers = {"Content-Type": "application/gzip", "Cache-Control": "public, max-age=31536000, immutable"}
            return web.FileResponse(self._directory / name, headers=headers)
        return web.Response(status=404, text="no such file" if index else "no release is published")
