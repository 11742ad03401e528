"""A store directory whose index or files are damaged. The files decide, and no damage spreads to a healthy copy."""

import contextlib
import errno
import os
import random
import shutil
import sqlite3
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.storage.database import Database
from swarmpipe.store import index, node
from swarmpipe.store.base import LostObjectError
from swarmpipe.store.directory import ObjectDirectory
from swarmpipe.store.locations import open_store
from swarmpipe.store.messages import Cursor, is_present
from tests.store.cluster import start_cluster
from tests.store.contract import run_async
from tests.transport.network import wait_until

KEYS = sorted(f"{prefix}/{number:03}-{'x' * 60}" for prefix in ("log/0", "log-a", "steps/0") for number in range(30))
DELETED_KEYS = KEYS[-20::2]
PRESENT_KEYS = [key for key in KEYS if key not in DELETED_KEYS]
PEER_CURSOR = Cursor(77, 123456789)


@pytest.fixture(autouse=True)
def poll_often(monkeypatch):
    monkeypatch.setattr(node, "POLL_INTERVAL_S", 0.05)


def open_directory(path, **options):
    return contextlib.closing(ObjectDirectory(path, **options))


def edit_index(path, script):
    with contextlib.closing(sqlite3.connect(path / "index.sqlite")) as connection:
        connection.executescript(script)


def create_directory(path, index_version=2):
    with open_directory(path) as directory:
        for key in KEYS:
            directory.write_object(key, 1, key.encode(), is_recorded=False)
        directory.record_changes((key, 1) for key in KEYS)
        for key in DELETED_KEYS:
            directory.write_object(key, 2, None)
        directory.save_cursor(2, PEER_CURSOR)
        directory.set_complete(True)
    if index_version == 1:
        statements = [f"ALTER TABLE {table} DROP COLUMN checksum" for table in ("changes", "cursors")]
        edit_index(path, ";".join([*statements, "PRAGMA user_version = 1", "VACUUM"]))


def check_answers(directory):
    changes, _ = directory.list_changes(Cursor())
    assert {key for key, version in changes if is_present(version)} == set(PRESENT_KEYS)
    assert {key for key, version in changes if not is_present(version)} <= set(DELETED_KEYS)
    for prefix in ("", "log/", "log-a/", "steps/0/"):
        assert directory.list_keys(prefix, "") == [key for key in PRESENT_KEYS if key.startswith(prefix)]
    for key in KEYS:
        assert directory.read_object(key, 1000).data == (None if key in DELETED_KEYS else key.encode())


@pytest.mark.parametrize("index_version", [1, 2])
def test_no_flipped_bit_of_the_index_changes_an_answer(tmp_path, monkeypatch, index_version):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr(index.secrets, "token_bytes", random.Random(0).randbytes)
    create_directory(tmp_path, index_version)
    original, generator, rebuild_count = (tmp_path / "index.sqlite").read_bytes(), random.Random(1), 0
    offsets = [offset for offset in range(100, len(original)) if any(original[offset - 1 : offset + 2])]
    for _ in range(int(os.environ.get("SWARMPIPE_FLIP_COUNT", "150"))):
        for path in tmp_path.glob("index.sqlite*"):
            path.unlink()
        data = bytearray(original)
        data[generator.choice(offsets)] ^= 1 << generator.randrange(8)
        (tmp_path / "index.sqlite").write_bytes(data)
        try:
            with open_directory(tmp_path) as directory:
                check_answers(directory)
                assert index_version == 1 or directory.get_cursor(2) in (PEER_CURSOR, Cursor())
        except UserError as error:  # The row of a deleted key is verified only when it is read.
            assert "the next start rebuilds it" in str(error)
            with open_directory(tmp_path) as directory:
                check_answers(directory)
        rebuild_count += (tmp_path / "index.sqlite.corrupt").exists()
    assert rebuild_count > 50


@pytest.mark.parametrize("read_only", [False, True])
def test_index_of_version_1_keeps_its_deletions_and_cursors(tmp_path, read_only):
    create_directory(tmp_path, index_version=1)
    with open_directory(tmp_path, read_only=read_only) as directory:
        check_answers(directory)
        assert directory.is_complete and directory.get_cursor(2) == PEER_CURSOR
        assert set(directory.get_versions(DELETED_KEYS)) == {2}


def test_index_of_version_1_opens_on_a_full_disk_and_is_converted_by_the_first_write(tmp_path, monkeypatch):
    create_directory(tmp_path, index_version=1)
    with contextlib.ExitStack() as stack:
        with monkeypatch.context() as patch:
            patch.setattr(Database, "_create_schema", mock.Mock(side_effect=OSError(errno.ENOSPC, "disk is full")))
            directories = [stack.enter_context(open_directory(tmp_path)) for _ in range(2)]
            check_answers(directories[0])
            with pytest.raises(OSError, match="disk is full"):
                directories[0].write_object("log/new", 1, b"")
        for number, directory in enumerate(directories):
            directory.write_object(f"log/new-{number}", 1, b"")
        assert directories[0].list_keys("log/new", "") == ["log/new-0", "log/new-1"]


def test_row_that_changes_while_the_directory_is_open_is_no_deletion(tmp_path):
    create_directory(tmp_path)
    with open_directory(tmp_path) as directory:
        edit_index(tmp_path, "UPDATE changes SET version = 2 WHERE sequence = 1")
        with pytest.raises(UserError, match="does not match its checksum"):
            directory.list_changes(Cursor())
    with open_directory(tmp_path) as directory:
        check_answers(directory)


def test_old_index_gains_the_later_files(tmp_path):
    ObjectDirectory(tmp_path).close()
    old_index = (tmp_path / "index.sqlite").read_bytes()
    create_directory(tmp_path)
    (tmp_path / "index.sqlite").write_bytes(old_index)
    (tmp_path / "objects/notes.txt").write_text("no object")
    with open_directory(tmp_path) as directory:
        check_answers(directory)


def test_no_index_is_built_while_a_directory_is_unreadable(tmp_path, monkeypatch):
    create_directory(tmp_path)
    (tmp_path / "index.sqlite").unlink()
    scan_directory = os.scandir

    def refuse_steps(path):
        if str(path).endswith("steps/0"):
            raise PermissionError(errno.EACCES, "Permission denied", str(path))
        return scan_directory(path)

    with monkeypatch.context() as patch, pytest.raises(UserError, match=r"Permission denied.*steps/0"):
        patch.setattr(os, "scandir", refuse_steps)
        ObjectDirectory(tmp_path)
    with open_directory(tmp_path) as directory:
        check_answers(directory)


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EMFILE, errno.ESTALE, errno.EIO, errno.ENOENT])
@run_async
async def test_only_a_lost_file_counts_as_damage(tmp_path, monkeypatch, error_number):
    def fail_open(*_):
        raise OSError(error_number, os.strerror(error_number))

    is_lost = error_number in (errno.EIO, errno.ENOENT)
    async with open_store(tmp_path, writable=True) as store:
        await store.put("a/1", b"1")
        with monkeypatch.context() as patch:
            patch.setattr(Path, "open", fail_open)
            with pytest.raises(UnavailableError) as raised:
                await store.get("a/1")
            with contextlib.nullcontext() if is_lost else pytest.raises(UnavailableError):
                assert await store.get_byte_count("a/1") == 0
        assert isinstance(raised.value, LostObjectError) == is_lost
        assert await store.get("a/1") == b"1"


async def fill_cluster(cluster, store, keys):
    for key in keys:
        await store.put(key, key.encode())
    directories = [item.member.directory for item in cluster.nodes.values()]
    await wait_until(lambda: all(directory.list_keys("", "") == keys for directory in directories))


@pytest.mark.parametrize("seed", range(8))
@run_async
async def test_copy_with_one_damaged_row_or_object_refills_another(tmp_path, seed):
    generator, keys = random.Random(seed), KEYS[::9]
    async with start_cluster(tmp_path) as (cluster, store):
        await fill_cluster(cluster, store, keys)
        await cluster.stop_node(0)
        key, path = generator.choice(keys), cluster.get_path(0)
        scripts = [
            f"UPDATE changes SET version = 2 WHERE key = '{key}'",
            f"UPDATE changes SET key = key || 'x' WHERE key = '{key}'",
            f"DELETE FROM changes WHERE key = '{key}'",
            f"DELETE FROM present WHERE key = '{key}'",
            f"UPDATE present SET key = CAST(x'ff' AS TEXT) WHERE key = '{key}'",
            "UPDATE cursors SET tag = tag + 1",
        ]
        if seed < len(scripts):
            edit_index(path, scripts[seed])
        elif seed % 2:
            (path / "objects" / key).unlink()
        else:
            os.truncate(path / "objects" / key, generator.randrange(32))
        await cluster.start_node(0)
        await cluster.wait_for_votes()
        await cluster.replace_disk(1)
        await cluster.start_node(1)
        await cluster.wait_for_votes()
        assert [await store.get(key) for key in keys] == [key.encode() for key in keys]
        await wait_until(lambda: all(cluster.read_copy(number, key) for number in range(3)))
    for number in range(3):
        async with open_store(cluster.get_path(number)) as copy:
            assert await copy.list_keys("") == keys


@run_async
async def test_copy_without_its_files_refills_before_it_votes(tmp_path, monkeypatch):
    keys = KEYS[::9]
    async with start_cluster(tmp_path) as (cluster, store):
        await fill_cluster(cluster, store, keys)
        for number in (0, 2):
            await cluster.stop_node(number)
        shutil.rmtree(cluster.get_path(0) / "objects")
        monkeypatch.setattr(node, "PAGE_KEY_COUNT", 3)
        await cluster.start_node(0)
        await cluster.wait_for_votes()
        assert all((cluster.get_path(0) / "objects" / key).exists() for key in keys)


@run_async
async def test_empty_copy_refills_from_a_peer_that_cannot_write(tmp_path, monkeypatch):
    def fail_write(**_):
        raise OSError(errno.ENOSPC, "No space left on device")

    keys = KEYS[::9]
    async with start_cluster(tmp_path) as (cluster, store):
        await fill_cluster(cluster, store, keys)
        full_directory = cluster.nodes[2].member.directory
        await wait_until(lambda: full_directory.get_cursor(cluster.contacts[1].node_id) != Cursor())
        monkeypatch.setattr(full_directory._index, "begin_write", fail_write)
        await cluster.replace_disk(1)
        await cluster.start_node(1)
        await cluster.wait_for_votes()
        assert [cluster.read_copy(1, key) for key in keys] == [key.encode() for key in keys]


@pytest.mark.parametrize("is_file_lost", [False, True], ids=["missed put", "lost file"])
@run_async
async def test_full_copy_votes_after_a_restart_and_fetches_its_files_later(tmp_path, monkeypatch, is_file_lost):
    keys = KEYS[-2:]
    async with start_cluster(tmp_path) as (cluster, store):
        await fill_cluster(cluster, store, keys if is_file_lost else keys[:1])
        await cluster.stop_node(0)
        await store.put(keys[1], keys[1].encode())
        await wait_until(lambda: cluster.read_copy(1, keys[1]))
        await cluster.stop_node(2)
        (cluster.get_path(0) / "objects" / keys[1]).unlink(missing_ok=True)
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=10**12, free=10**8))
            await cluster.start_node(0)
            await cluster.wait_for_votes()
            assert cluster.nodes[0].damaged_keys == {keys[1]}
            assert await store.get(keys[1]) == keys[1].encode()
            with pytest.raises(UnavailableError, match="No space left"):
                await store.put(keys[1], keys[1].encode())
            await store.put("log/1", b"release")
            await store.delete(keys[0])
        await wait_until(lambda: cluster.read_copy(0, keys[1]))


@run_async
async def test_empty_copy_does_not_vote_without_space_for_its_files(tmp_path, monkeypatch):
    refused_paths = []

    def get_disk_usage(path):
        refused_paths.append(path)
        return SimpleNamespace(total=10**12, free=10**8)

    async with start_cluster(tmp_path) as (cluster, store):
        await fill_cluster(cluster, store, KEYS[-1:])
        await cluster.replace_disk(0)
        monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
        await cluster.start_node(0)
        await wait_until(lambda: len(refused_paths) >= 6)
        member = cluster.nodes[0].member
        assert member.refusal and member.directory.list_keys("", "") == []
