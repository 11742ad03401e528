"""A portal that cannot copy the latest release."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from swarmpipe.portal import releases
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from tests.portal.test_release_mirror import publish_build
from tests.store.memory import MemoryStore
from tests.volunteer.releases import ReleaseServer

DISK_ERROR = OSError(errno.ENOSPC, "No space left on device")


@pytest.mark.parametrize(
    ("error", "build_capacity", "expected_version"),
    [
        (DISK_ERROR, 0, None),
        (DISK_ERROR, 1, "1.0"),
        (UnavailableError("no coordinator answers"), 0, None),
        (UnavailableError("no coordinator answers"), 1, "1.0"),
        (ProtocolError("the store's build is damaged"), 0, None),
    ],
)
def test_withdrawn_release_outlasts_no_failed_copy(tmp_path, monkeypatch, error, build_capacity, expected_version):
    directory, store, download_file = tmp_path / "mirror", MemoryStore(), releases.download_file

    async def download_within_capacity(*arguments):
        if len(list(directory.glob("*.tar.gz"))) >= build_capacity:
            raise error
        return await download_file(*arguments)

    async def poll_store(mirror, poll_count):
        polls = iter(range(poll_count - 1))

        async def end_poll(_):
            if next(polls, None) is None:
                raise EOFError

        with monkeypatch.context() as patch, pytest.raises(EOFError):
            patch.setattr(releases, "asyncio", Mock(sleep=end_poll, to_thread=asyncio.to_thread))
            await mirror.poll_store()

    def get_version(mirror):
        response = asyncio.run(mirror.send_file(Mock(match_info={"name": "install.sh"})))
        return response.text.partition("version=")[2].split()[0] if response.status == 200 else None

    with ReleaseServer(tmp_path) as server:
        publish_build(server, store, "2.0")
        asyncio.run(poll_store(mirror := releases.ReleaseMirror(store, directory, print), 1))
        with monkeypatch.context() as patch:  # An outage alone leaves the release available.
            patch.setattr(store, "list_keys", Mock(side_effect=UnavailableError("no coordinator answers")))
            asyncio.run(poll_store(mirror, 2))
        assert get_version(mirror) == "2.0"
        publish_build(server, store, "1.0")
    monkeypatch.setattr(releases, "download_file", download_within_capacity)
    asyncio.run(poll_store(mirror, 2))
    assert get_version(mirror) == get_version(releases.ReleaseMirror(store, directory, print)) == expected_version
