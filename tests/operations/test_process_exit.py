"""A lab process names the reason for its exit, and its remaining tasks raise no unexpected error."""

import asyncio
import signal

import pytest

from swarmpipe.cli.lab import run_process
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.storage.archive import Archive


def test_process_names_the_signal_that_stopped_it(capsys):
    async def serve():
        signal.raise_signal(signal.SIGTERM)
        await asyncio.Event().wait()

    run_process(serve)
    assert "stopped by SIGTERM" in capsys.readouterr().err


def test_cancellation_without_a_signal_is_no_normal_exit():
    async def serve():
        raise asyncio.CancelledError

    with pytest.raises(asyncio.CancelledError):
        run_process(serve)


def test_write_to_a_closed_archive_is_an_ordinary_failure(tmp_path):
    archive = Archive(tmp_path / "archive.sqlite")
    archive.close()
    with pytest.raises(UnavailableError, match="is closed"):
        asyncio.run(archive.run_in_thread(archive.put_blobs, [b"record"]))
