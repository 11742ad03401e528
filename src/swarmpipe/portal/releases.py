"""Serves the latest release from a copy on the portal's disk, so that no download causes a request to the lab."""

import asyncio
import contextlib
from pathlib import Path

from aiohttp import web

from swarmpipe.protocol.encoding import decode, encode
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.storage.files import sync_file, write_durably
from swarmpipe.store.base import Store
from swarmpipe.store.blobs import download_file
from swarmpipe.store.releases import ReleaseIndex, fetch_latest_index, get_build_key

POLL_INTERVAL_S = 2.0
INDEX_FILE_NAME = "index"


class ReleaseMirror:
    def __init__(self, store: Store, directory: Path) -> None:
        self.error = ""  # of the latest poll
        self._store = store
        self._directory = directory
        self._index: ReleaseIndex | None = None
        with contextlib.suppress(OSError, ProtocolError):
            self._index = decode((directory / INDEX_FILE_NAME).read_bytes(), ReleaseIndex)

    async def poll_store(self) -> None:
        """The copy stays available while the lab is down, as during its upgrade."""
        while True:
            try:
                index = await fetch_latest_index(self._store, self._index)
                if index and index != self._index:
                    await self._copy_builds(index)
                self.error = ""
            except (UnavailableError, OSError) as error:
                self.error = f"cannot copy the latest release: {error}"
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _copy_builds(self, index: ReleaseIndex) -> None:
        for name in index.build_names:
            if not (path := self._directory / name).exists():
                partial_path = self._directory / "partial"
                if not await download_file(self._store, get_build_key(name), partial_path):
                    raise UnavailableError(f"the store lacks {name}; repeat `swarmpipe admin release`")
                await asyncio.to_thread(sync_file, partial_path)
                partial_path.replace(path)
        await asyncio.to_thread(write_durably, self._directory / INDEX_FILE_NAME, [encode(index)])
        self._index = index
        for path in self._directory.iterdir():
            if path.name not in (INDEX_FILE_NAME, *index.build_names):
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
