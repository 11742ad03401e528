"""The store's releases, and the portal's copy of the latest."""

import asyncio

import pytest

from swarmpipe.operations.releases.publishing import publish_release, read_release
from swarmpipe.portal import releases
from swarmpipe.runtime.errors import UserError
from tests.store.memory import MemoryStore
from tests.volunteer.releases import ReleaseServer


@pytest.fixture
def server(tmp_path):
    with ReleaseServer(tmp_path) as server:
        yield server


def publish_build(server, store, version, **scripts):
    directory = server.sign_release(version, **scripts)
    asyncio.run(publish_release(store, directory, read_release(directory)[0], is_confirmed=True))


def test_withdrawn_version_cannot_get_another_build(server):
    publish_build(server, store := MemoryStore(), "2.0")
    publish_build(server, store, "1.0")
    with pytest.raises(UserError, match="higher version"):
        publish_build(server, store, "2.0", worker="exit 1")


@pytest.mark.parametrize("pattern", ["*.tar.gz", "index"])
@pytest.mark.parametrize("fault", ["damage", "deletion"])
def test_portal_repairs_its_copy(server, tmp_path, monkeypatch, pattern, fault):
    monkeypatch.setattr(releases, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(releases, "VERIFICATION_INTERVAL_S", 0.05, raising=False)
    publish_build(server, store := MemoryStore(), "2.0")
    directory, lines = tmp_path / "mirror", []

    async def wait_until(is_reached):
        while not is_reached():
            await asyncio.sleep(0.01)

    async def damage_copy():
        task = asyncio.create_task(releases.ReleaseMirror(store, directory, lines.append).poll_store())
        await wait_until((directory / "index").exists)
        (path,) = directory.glob(pattern)
        content = path.read_bytes()
        path.unlink() if fault == "deletion" else path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        await wait_until(lambda: path.exists() and path.read_bytes() == content)
        task.cancel()

    asyncio.run(asyncio.wait_for(damage_copy(), 60))
    assert len(lines) == ((pattern, fault) == ("*.tar.gz", "damage"))
