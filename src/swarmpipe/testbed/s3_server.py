"""A SeaweedFS server on loopback, for runs whose store is a bucket."""

import asyncio
import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from unittest import mock

from swarmpipe.runtime.errors import UnavailableError, UserError
from swarmpipe.runtime.event_loop import run_event_loop
from swarmpipe.runtime.tasks import map_concurrently
from swarmpipe.store.base import Store
from swarmpipe.store.locations import list_store_directories, open_store
from swarmpipe.store.s3 import S3Store

BUCKET = "swarmpipe"
STORE_URL = f"s3://{BUCKET}/run"
PORT_COUNT = 8
START_TIMEOUT_S = 120.0
_LOOPBACK = "127.0.0.1"
# The shell kills its process group when stdin closes, which also happens when the launcher receives SIGKILL.
_WRAPPER = '"$@" & read line; kill -9 0'


def find_executable() -> str:
    if not (path := shutil.which("weed") or shutil.which("weed", path=Path(sys.executable).parent)):
        raise UserError("an S3 store needs SeaweedFS; put weed on PATH, or run scripts/install_system_packages.sh")
    return path


class S3Server:
    """environment has the variables with which a client reaches it."""

    def __init__(self, directory: Path, ports: Sequence[int]) -> None:
        self._directory = directory.absolute()
        self._ports = ports
        self._process: subprocess.Popen[bytes] | None = None
        self.port = ports[6]
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://{_LOOPBACK}:{self.port}",
            "AWS_ENDPOINT_URL_S3": f"http://{_LOOPBACK}:{self.port}",
            "AWS_ACCESS_KEY_ID": secrets.token_hex(8),
            "AWS_SECRET_ACCESS_KEY": secrets.token_hex(16),
        }

    def start_process(self) -> None:
        """Return without waiting. The server keeps the objects of its earlier runs."""
        if self._process:
            return
        self._directory.mkdir(parents=True, exist_ok=True)
        keys = {"accessKey": self.environment["AWS_ACCESS_KEY_ID"]}
        keys["secretKey"] = self.environment["AWS_SECRET_ACCESS_KEY"]
        identity = {"name": "lab", "credentials": [keys], "actions": ["Admin", "Read", "Write", "List"]}
        (self._directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        # Seven volumes at a time would take seconds.
        (self._directory / "master.toml").write_text("[master.volume_growth]\ncopy_1 = 1\n")
        names = [f"{service}.port{kind}" for service in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
        flags = [f"-{name}={port}" for name, port in zip(names, self._ports, strict=True)]
        flags += [f"-ip={_LOOPBACK}", f"-ip.bind={_LOOPBACK}", "-master.telemetry=false", "-s3.port.iceberg=0"]
        flags += ["-dir=.", "-s3", "-s3.config=s3.json", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        flags += ["-master.volumeSizeLimitMB=1024", "-volume.max=1000", "-volume.minFreeSpace=100MiB"]
        with (self._directory / "server.log").open("ab") as log:
            self._process = subprocess.Popen(
                ["sh", "-c", _WRAPPER, "sh", find_executable(), "server", *flags],
                cwd=self._directory,
                env={"PATH": os.environ["PATH"], "HOME": str(self._directory)},
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                process_group=0,
            )

    def wait_until_ready(self) -> None:
        """Create the bucket, and return once it accepts concurrent puts, which takes up to 20 s."""
        deadline, store = time.monotonic() + START_TIMEOUT_S, S3Store(f"s3://{BUCKET}", self.environment)
        while True:
            with contextlib.suppress(UnavailableError, subprocess.SubprocessError):
                self.run_shell(f"s3.bucket.create -name {BUCKET}")
                run_event_loop(map_concurrently(lambda index: store.put(f"ready/{index}", b""), range(32)))
                return
            if time.monotonic() > deadline:
                raise UserError(f"SeaweedFS did not start; see {self._directory / 'server.log'}")
            time.sleep(0.2)

    def run_shell(self, *commands: str) -> str:
        master, filer = (f"{_LOOPBACK}:{self._ports[index]}.{self._ports[index + 1]}" for index in (0, 4))
        command = [find_executable(), "shell", f"-master={master}", f"-filer={filer}"]
        options = {"input": "\n".join(commands) + "\n", "timeout": 30, "cwd": self._directory}
        environment = {"HOME": str(self._directory)}
        return str(subprocess.run(command, capture_output=True, text=True, env=environment, **options).stdout)  # type: ignore[call-overload]

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            os.killpg(self._process.pid, signal_number)

    def kill_process(self) -> None:
        if process := self._process:
            self.send_signal(signal.SIGKILL)
            process.communicate()
            self._process = None


@contextlib.asynccontextmanager
async def serve_bucket(run_directory: Path, ports: Sequence[int]) -> AsyncIterator[S3Server]:
    """Serve the store of a local run, to this process and its later children.

    While no server runs, the store is a directory, so that every command can read the stopped run.
    """
    server = S3Server(run_directory / "s3", ports)
    with contextlib.ExitStack() as stack:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
        stack.enter_context(mock.patch.dict(os.environ, environment | server.environment, clear=True))
        stack.callback(server.kill_process)
        server.start_process()
        await asyncio.to_thread(server.wait_until_ready)
        bucket = S3Store(STORE_URL, server.environment)
        if list_store_directories(run_directory):  # with initial weights, or from before a resumption
            async with open_store(run_directory) as directory:
                await _copy_objects(directory, bucket)
        try:
            yield server
        finally:
            server.send_signal(signal.SIGCONT)
            server.start_process()
            await asyncio.to_thread(server.wait_until_ready)
            async with open_store(run_directory / "lab/coordinator-0", writable=True) as directory:
                await _copy_objects(bucket, directory)
                await map_concurrently(directory.delete, await _list_extra_keys(directory, bucket))
            server.kill_process()
            shutil.rmtree(run_directory / "s3")


async def _list_extra_keys(store: Store, other: Store) -> list[str]:
    return sorted(set(await store.list_keys("")).difference(await other.list_keys("")))


async def _copy_objects(source: Store, target: Store) -> None:
    async def copy_object(key: str) -> None:
        if (data := await source.get(key)) is not None:
            await target.put(key, data)

    await map_concurrently(copy_object, await _list_extra_keys(source, target))
