"""The launcher's side of the forkserver: starts node processes and follows their state."""

import asyncio
import contextlib
import os
import signal
import sys
from collections import deque
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec
import psutil

from swarmpipe.runtime.errors import UserError
from swarmpipe.testbed.layout import get_log_path

USER_ERROR_EXIT_CODE = 2
FORKSERVER_NAME = "forkserver"
EXIT_TIMEOUT_S = 60.0
# A thread pool in the forkserver would not survive fork, and each malloc arena costs memory in every node.
ENVIRONMENT = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "1", "MALLOC_ARENA_MAX": "1"}


class NodeLaunch(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    account: str  # the name, or "name.N" after the Nth return of a dismissed cheater
    cores: list[int]
    listen_host: str
    listen_port: int
    advertised_host: str
    invite: str
    dataset: str
    etcd_endpoints: list[str]
    network_namespace: str | None


class ProcessChange(msgspec.Struct, frozen=True):
    kind: Literal["started", "stopped", "exited"]
    pid: int
    exit_code: int = 0


@dataclass(eq=False)
class NodeProcess:
    name: str
    pid: int = 0
    exit_code: int | None = None
    is_killed: bool = False
    started: asyncio.Event = field(default_factory=asyncio.Event)
    exited: asyncio.Event = field(default_factory=asyncio.Event)

    def send_signal(self, signal_number: int) -> None:
        if self.pid and self.exit_code is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)


class Forkserver:
    def __init__(self, directory: Path, process: asyncio.subprocess.Process) -> None:
        self._directory = directory
        self._process = process
        self._starting: deque[NodeProcess] = deque()

    async def start_process(self, launch: NodeLaunch) -> NodeProcess:
        assert self._process.stdin is not None
        self._starting.append(process := NodeProcess(launch.name))
        self._process.stdin.write(msgspec.json.encode(launch) + b"\n")
        await process.started.wait()
        return process

    async def follow_processes(
        self, on_stop: Callable[[NodeProcess], None], on_exit: Callable[[NodeProcess], None]
    ) -> None:
        """Update each NodeProcess until cancelled."""
        assert self._process.stdout is not None
        processes: dict[int, NodeProcess] = {}
        while line := await self._process.stdout.readline():
            change = msgspec.json.decode(line, type=ProcessChange)
            if change.kind == "started":
                processes[change.pid] = process = self._starting.popleft()
                process.pid = change.pid
                process.started.set()
            elif change.kind == "stopped":
                on_stop(processes[change.pid])
            else:
                process = processes.pop(change.pid)
                process.exit_code = change.exit_code
                process.exited.set()
                on_exit(process)
        raise UserError(f"the forkserver exited: {describe_log(self._directory, FORKSERVER_NAME)}")


def describe_log(directory: Path, name: str) -> str:
    path = get_log_path(directory, name)
    last_line = path.read_text(errors="replace").strip().rpartition("\n")[2] if path.exists() else ""
    return f"{last_line or 'no output'} (see {path})"


@contextlib.asynccontextmanager
async def open_forkserver(directory: Path) -> AsyncIterator[Forkserver]:
    """On exit, kill the forkserver and all nodes at once, and wait until none of them runs."""
    log_path = get_log_path(directory, FORKSERVER_NAME)
    log_path.parent.mkdir(exist_ok=True)
    with log_path.open("ab") as log:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "swarmpipe.testbed.node.forkserver", str(directory)),
            stdin=asyncio.subprocess.PIPE,
            stdout=asyncio.subprocess.PIPE,
            stderr=log,
            env=os.environ | ENVIRONMENT,
            process_group=0,
        )
    try:
        yield Forkserver(directory, process)
    finally:
        children: list[psutil.Process] = []
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            children = psutil.Process(process.pid).children()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        await process.communicate(b"")
        async with asyncio.timeout(EXIT_TIMEOUT_S):
            for child in children:
                with contextlib.suppress(psutil.NoSuchProcess):
                    while child.status() != psutil.STATUS_ZOMBIE:
                        await asyncio.sleep(0.01)
