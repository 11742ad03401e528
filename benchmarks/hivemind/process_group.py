"""Starts, observes and terminates one node of the benchmark."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
from node import NodeSpecification

ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "PYTHONWARNINGS": "ignore",
    # Reuse tensor memory instead of unmapping it after each microbatch.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(128 << 20),
}
EVENT_TIMEOUT_S = 120


class ProcessGroup:
    """A script of this directory and its descendants, in one network namespace and pinned to one core."""

    def __init__(self, script_name: str, specification: NodeSpecification, namespace: str, core_index: int):
        self.event_path = Path(specification.output_directory, f"{script_name}{specification.process_index}.jsonl")
        self.log_path = self.event_path.with_suffix(".log")
        arguments = ["ip", "netns", "exec", namespace, "taskset", "-c", str(core_index), sys.executable]
        arguments += [Path(__file__).with_name(f"{script_name}.py"), msgspec.json.encode(specification).decode()]
        # SIGKILL skips the exit handlers that delete the pymp-* directory of each multiprocessing process.
        self._temporary_directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        with self.event_path.open("w") as event_file, self.log_path.open("w") as log_file:
            self.process = subprocess.Popen(
                arguments,
                stdin=subprocess.PIPE,
                stdout=event_file,
                stderr=log_file,
                env=os.environ | ENVIRONMENT | {"TMPDIR": self._temporary_directory.name},
                start_new_session=True,
            )

    def read_events(self, kind: str) -> list[dict]:
        events = map(json.loads, self.event_path.read_text().split("\n")[:-1])
        return [event for event in events if event["kind"] == kind]

    def wait_for_event(self, kind: str) -> dict:
        deadline = time.time() + EVENT_TIMEOUT_S
        while not (events := self.read_events(kind)):
            if self.process.poll() is not None or time.time() > deadline:
                raise RuntimeError(
                    f"no {kind!r} event before exit or {EVENT_TIMEOUT_S} s:\n{self.log_path.read_text()}"
                )
            time.sleep(0.05)
        return events[0]

    def send_start_time(self, start_time: float) -> None:
        os.write(self.process.stdin.fileno(), f"{start_time}\n".encode())

    def read_uploaded_bytes(self) -> int:
        lines = Path(f"/proc/{self.process.pid}/net/dev").read_text().splitlines()
        return sum(int(line.split()[9]) for line in lines if line.split()[0] == "wan:")

    def terminate_processes(self) -> None:
        """Kill the process group, and delete its temporary files and the Unix sockets that hivemind bound."""
        fields = []
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{self.process.pid}/net/unix").read_text().split()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        for field in fields:
            if "/hivemind-" in field:
                Path(field).unlink(missing_ok=True)
        self._temporary_directory.cleanup()
