"""A command's output appears whole, on the file system of its path, and an interruption leaves nothing behind."""

import signal
import subprocess
import sys

import pytest

from swarmpipe.operations.provisioning import create_output_directory
from swarmpipe.runtime.errors import UserError

INTERRUPTED_COMMAND = """
import os, pathlib, signal, sys
from swarmpipe.operations.provisioning import create_output_directory
signal.signal(signal.SIGHUP, signal.SIG_DFL)
with create_output_directory(pathlib.Path(sys.argv[1])) as directory:
    (directory / "key").touch()
    signal.raise_signal(int(sys.argv[2]))
"""


def test_existing_directory_is_filled_and_not_replaced(tmp_path):
    (tmp_path / "lost+found").mkdir()
    inode = tmp_path.stat().st_ino
    with create_output_directory(tmp_path) as directory:
        assert directory.is_relative_to(tmp_path)
        (directory / "log").touch()
    assert tmp_path.stat().st_ino == inode and sorted(tmp_path.iterdir()) == [tmp_path / "log", tmp_path / "lost+found"]


@pytest.mark.parametrize("name", ["new", "."])
@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_output_is_deleted(tmp_path, name, signal_number):
    subprocess.run([sys.executable, "-c", INTERRUPTED_COMMAND, tmp_path / name, str(int(signal_number))], check=False)
    assert bool(list(tmp_path.rglob("key"))) == (signal_number == signal.SIGKILL)
    with create_output_directory(tmp_path / name) as directory:
        (directory / "log").touch()
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == [tmp_path / name / "log"]


def test_two_commands_never_share_an_output(tmp_path):
    with create_output_directory(tmp_path / "new") as directory:
        (directory / "log").touch()
        with pytest.raises(UserError, match="in use"), create_output_directory(tmp_path / "new"):
            pass
    assert (tmp_path / "new/log").exists()
