"""`admin upgrade` refuses what could lose data, changes nothing then, and can be repeated after any interruption."""

import contextlib
import errno
import functools
import itertools
import json
import os
import shutil
import socket
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmpipe.storage.files import lock_directory
from swarmpipe.transport.stream import MAGIC
from tests.cli.commands import get_error, run_command
from tests.cli.deployment import ForkedCommand
from tests.compatibility.archives import assert_same_exports, assert_same_weights, open_stored_run, read_exports

KILLED_STATUS = 137


@pytest.fixture
def lab(tmp_path):
    with open_stored_run("lab-1903c3bc", tmp_path):
        yield tmp_path / "lab"


def read_files(directory):
    """Omits the locks, and the files that SQLite derives or creates empty for a reader."""
    paths = (path for path in directory.rglob("*") if path.is_file() and not path.name.endswith("-shm"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths if path.stat().st_size}


def assert_refused(directory, *texts):
    expected_files = read_files(directory)
    error = get_error("admin", "upgrade", directory)
    assert all(text in error for text in texts), error
    assert read_files(directory) == expected_files


def assert_upgraded(lab, old_files):
    files = read_files(lab)
    for name, data in old_files.items():
        node, _, path = name.partition("/")
        assert data in (files.get(name), files.get(f"{node}/before-upgrade/{path}")), name
    assert not list(lab.glob("*/.upgrade"))
    exports = read_exports(lab.with_name("lab"))
    for coordinator in lab.glob("coordinator-*"):
        assert_same_exports(coordinator, {"--hops": exports["--hops"]})
    assert_same_weights(lab / "coordinator-0", lab.with_name("lab-model"))


def execute_sql(path, statement):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(statement)


def wrap_calls(name, count, interrupt):
    """Return os.<name>, with interrupt before each call from this count on."""
    function, counter = getattr(os, name), itertools.count()

    def call_function(*arguments, **keywords):
        if next(counter) >= count:
            interrupt()
        return function(*arguments, **keywords)

    return call_function


def exit_at_call(name, count):
    setattr(os, name, wrap_calls(name, count, functools.partial(os._exit, KILLED_STATUS)))


def kill_upgrade(lab, name, count):
    """Return whether the command reached that call."""
    process = ForkedCommand(
        lab.with_name("upgrade.log"), ["admin", "upgrade", lab], functools.partial(exit_at_call, name, count)
    )
    process.wait()
    assert process.poll() in (0, KILLED_STATUS), lab.with_name("upgrade.log").read_text()
    return process.poll() == KILLED_STATUS


def list_versions(lab):
    return {json.loads(path.read_text())["format_version"] for path in lab.glob("*/run.json")}


def test_upgrade_continues_after_a_kill_at_each_move(lab):
    old_files, kill_count = read_files(lab), 0
    while kill_upgrade(lab, "rename", min(kill_count, 1)):
        assert list_versions(lab) != {1, 2}, "two releases could run"
        assert "admin upgrade" in get_error("ledger", "export", lab)
        kill_count += 1
    assert kill_count > 40
    assert_upgraded(lab, old_files)


@pytest.mark.parametrize("call_count", [0, 10, 300])
def test_kill_during_the_conversion_leaves_the_earlier_release_in_place(lab, call_count):
    old_files = read_files(lab)
    assert kill_upgrade(lab, "fsync", call_count)
    assert {name: data for name, data in read_files(lab).items() if "/.upgrade/" not in name} == old_files
    run_command("admin", "upgrade", lab)
    assert_upgraded(lab, old_files)


@pytest.mark.parametrize("call_count", [0, 10, 300])
def test_full_disk_changes_nothing(lab, monkeypatch, call_count):
    def raise_error():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    old_files = read_files(lab)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", wrap_calls("fsync", call_count, raise_error))
        assert_refused(lab, "No space left on device")
    run_command("admin", "upgrade", lab)
    assert_upgraded(lab, old_files)


def test_every_other_command_refuses_an_earlier_directory_unchanged(lab):
    expected_files = read_files(lab)
    commands = [("coordinator", lab / "coordinator-0"), ("referee", lab / "referee"), ("relay", lab / "relay-0")]
    for command in [
        *commands,
        ("status", lab),
        ("check", lab / "coordinator-1"),
        ("ledger", "export", lab / "referee"),
    ]:
        assert "admin upgrade" in get_error(*command)
    assert read_files(lab) == expected_files


def test_running_lab_is_refused(lab):
    with lock_directory(lab / "referee-1"):
        assert_refused(lab, "referee-1", "in use")


def test_copy_of_a_running_lab_is_refused(lab):
    _, host, port, *_ = json.loads((lab / "admin/run.json").read_text())["coordinators"][2]
    with socket.create_server((host, port)) as server, ThreadPoolExecutor(1) as executor:
        server.settimeout(60)
        executor.submit(lambda: (peer := server.accept()[0], peer.sendall(MAGIC), peer.close()))
        assert_refused(lab, f"running at {host}:{port}")


def test_lab_without_every_coordinator_and_its_log_is_refused(lab):
    assert_refused(lab / "coordinator-1", "3 coordinators")
    (lab / "coordinator-2").rename(lab.with_name("elsewhere"))
    assert_refused(lab, "3 coordinators")
    (lab / "coordinator-2").symlink_to(lab.with_name("elsewhere"))
    for path in lab.glob("coordinator-2/archive.sqlite*"):
        path.unlink()
    assert_refused(lab, "coordinator-2 has no log")


def test_nodes_on_other_machines_are_upgraded_by_themselves_in_any_order(lab):
    old_files = read_files(lab)
    run_command("admin", "upgrade", lab / "referee")
    (lab / "relay-0").rename(relay := lab.with_name("relay"))
    run_command("admin", "upgrade", lab)
    run_command("admin", "upgrade", relay)
    relay.rename(lab / "relay-0")
    assert list_versions(lab) == {2}
    assert_upgraded(lab, old_files)


def test_missing_referees_are_reported_or_refused(lab):
    (lab / "referee").rename(lab.with_name("referee"))
    (lab / "referee-1").rename(lab.with_name("referee-1"))
    (lab / "referee-2").rename(lab.with_name("referee-2"))
    assert_refused(lab, "no directory has an intact copy of stage 0")
    lab.with_name("referee").rename(lab / "referee")
    lab.with_name("referee-1").rename(lab / "referee-1")
    assert "2 of 3 referees" in run_command("admin", "upgrade", lab)


def test_damaged_copies_of_entries_records_and_weights_are_skipped(lab):
    execute_sql(lab / "admin/log-cache.sqlite", "UPDATE blobs SET data = x'00'")
    execute_sql(lab / "coordinator-0/archive.sqlite", "UPDATE entries SET data = x'00' WHERE entry_index % 2")
    execute_sql(lab / "coordinator-1/archive.sqlite", "DELETE FROM entries WHERE entry_index = 8")
    for path in lab.glob("referee/stage-*/checkpoints/*/*.blob"):
        path.write_bytes((data := path.read_bytes())[:-1] + bytes([data[-1] ^ 1]))
    old_files = read_files(lab)
    run_command("admin", "upgrade", lab)
    assert_upgraded(lab, old_files)


def test_log_that_is_damaged_in_every_copy_or_has_two_histories_is_refused(lab):
    execute_sql(lab / "referee/archive.sqlite", "DROP TABLE digests")
    execute_sql(lab / "referee/archive.sqlite", "UPDATE entries SET data = x'00' WHERE entry_index = 9")
    assert_refused(lab, "referee/archive.sqlite", "differ in entry 9")
    for path in [*lab.glob("*/archive.sqlite"), lab / "admin/log-cache.sqlite"]:
        execute_sql(path, "DELETE FROM entries WHERE entry_index = 7")
    assert_refused(lab, "entry 7")


def test_lab_that_a_restore_replaced_is_refused(lab):
    shutil.copy(lab / "coordinator-1/authority.pem", lab / "coordinator-1/replaced")
    assert_refused(lab, "has replaced the lab")


def test_entries_that_only_the_sqlite_log_has_are_kept(tmp_path):
    with open_stored_run("run-1903c3bc", tmp_path):
        for path in [*tmp_path.glob("lab/*/archive.sqlite"), tmp_path / "lab/admin/log-cache.sqlite"]:
            for table in ("entries", "digests"):
                execute_sql(path, f"DELETE FROM {table} WHERE entry_index >= 200")
        run_command("admin", "upgrade", tmp_path / "lab")
        assert_same_exports(tmp_path / "lab/coordinator-0", {"--hops": read_exports(tmp_path / "lab")["--hops"]})
