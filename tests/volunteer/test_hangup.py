"""A closed terminal sends SIGHUP, and then fails every write."""

import signal
import subprocess
import sys
from unittest import mock

import pytest

from swarmpipe.volunteer.progress import ProgressDisplay

PROGRAM = """
import asyncio, signal, sys
from swarmpipe.runtime.signals import run_until_signal

async def serve():
    for name in sys.argv[2:]:
        signal.raise_signal(getattr(signal, name))
        await asyncio.sleep(0.01)
    print("done")

signal.signal(signal.SIGHUP, getattr(signal, sys.argv[1]))
run_until_signal(serve, lambda: print("drain"))
"""


@pytest.mark.skipif(not hasattr(signal, "SIGHUP"), reason="needs SIGHUP")
@pytest.mark.parametrize(
    ("arguments", "expected_output"),
    [
        ("SIG_DFL SIGHUP", "drain done"),
        ("SIG_DFL SIGHUP SIGHUP", "drain drain done"),
        ("SIG_DFL SIGTERM SIGHUP", "drain drain done"),
        ("SIG_DFL SIGHUP SIGTERM", "drain drain done"),
        ("SIG_IGN SIGHUP", "done"),  # nohup
    ],
)
def test_hangup_drains(arguments, expected_output):
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM, *arguments.split()], capture_output=True, text=True, check=False
    )
    assert (result.returncode, result.stdout.split()) == (0, expected_output.split())


def test_display_closes_without_its_terminal():
    stream = mock.Mock(isatty=lambda: False, write=mock.Mock(side_effect=OSError("Input/output error")))
    with mock.patch.object(sys, "stdout", stream):
        ProgressDisplay().close(["stopped"])
    assert stream.write.called
