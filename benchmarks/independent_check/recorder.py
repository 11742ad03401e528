"""Record what an operator sends and receives, which faults it injects, and the checkpoint files of the workers."""

import contextlib
import itertools
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.independent_check.recording import read_lines

COMMAND = str(Path(sys.executable).with_name("swarmpipe"))
COMMAND_TIMEOUT_S = 90


class Recorder:
    def __init__(self, output_directory: Path) -> None:
        self.output_directory = output_directory
        self.run_directory = output_directory / "run"
        self.live_run = str(self.run_directory / "lab" / "admin")
        self.is_stopped = threading.Event()
        self.lock = threading.Lock()
        self.counter = itertools.count(1)
        self.latest_step = 0
        self.history_path = output_directory / "history.jsonl"  # what this recorder did, in the testbed's format
        self.processes: dict[str, subprocess.Popen] = {}
        self.environment = dict(os.environ)

    def record_event(self, event: str, **fields: object) -> None:
        with self.lock, self.history_path.open("a") as file:
            file.write(json.dumps({"event": event, "time": time.time(), **fields}) + "\n")

    @contextlib.contextmanager
    def record_fault(self, action: str, names: list[str]) -> Iterator[None]:
        event_index = f"recorder-{next(self.counter)}"
        self.record_event("event_started", event_index=event_index, action=action, names=names)
        yield
        self.record_event("event_ended", event_index=event_index)

    def start_process(self, name: str, *arguments: object, command: str = COMMAND, **options: object) -> None:
        with (self.output_directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [command, *map(str, arguments)], stdout=log, stderr=log, env=self.environment, **options
            )
        self.record_event("started", name=name, pid=self.processes[name].pid)

    def kill_processes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def run_command(self, kind: str, *arguments: object) -> dict:
        """Append the command's interval, exit code and output to commands.jsonl. exit_code is None on a timeout."""
        call = {"kind": kind, "arguments": [str(argument) for argument in arguments], "start": time.time()}
        try:
            result = subprocess.run(
                [COMMAND, *call["arguments"]],
                capture_output=True,
                text=True,
                timeout=COMMAND_TIMEOUT_S,
                env=self.environment,
            )
            call |= {"exit_code": result.returncode, "stdout": result.stdout, "stderr": result.stderr}
        except subprocess.TimeoutExpired:
            call |= {"exit_code": None, "stdout": "", "stderr": ""}
        call["end"] = time.time()
        with self.lock, (self.output_directory / "commands.jsonl").open("a") as file:
            file.write(json.dumps(call) + "\n")
        return call

    def poll_status(self) -> None:
        call = self.run_command("status", "status", self.live_run, "--json")
        if call["exit_code"] == 0:
            self.latest_step = max(self.latest_step, json.loads(call["stdout"])["step"])

    def poll_ledger(self) -> None:
        export = ("ledger", "export", self.live_run, "--format", "jsonl")
        self.run_command("ledger", *export)
        if next(self.counter) % 3 == 0:
            self.run_command("period", *export, "--from-step", self.latest_step // 2, "--to-step", self.latest_step)

    def link_checkpoints(self) -> None:
        """Hard-link each checkpoint file into observed/, so that it outlives pruning and a wiped disk."""
        for parent, _, file_names in os.walk(self.run_directory / "workers"):
            if Path(parent).parent.name != "checkpoints":
                continue
            target = self.output_directory / "observed" / Path(parent).relative_to(self.run_directory / "workers")
            target.mkdir(parents=True, exist_ok=True)
            for file_name in file_names:
                with contextlib.suppress(FileNotFoundError, FileExistsError):
                    if file_name.endswith(".blob"):
                        inode = os.stat(Path(parent, file_name)).st_ino
                        os.link(Path(parent, file_name), target / f"{inode}-{file_name}")

    def change_settings(self) -> None:
        index = next(self.counter)
        self.run_command("invite", "invite", "create", self.live_run, "--account", f"account-{index}")
        self.run_command("learning_rate", "admin", "learning-rate", self.live_run, f"0.004{index:04d}")

    def change_run(self) -> None:
        self.change_settings()
        if next(self.counter) % 5 == 0:
            self.run_command("pause", "admin", "pause", self.live_run)
            self.is_stopped.wait(4)
            while self.run_command("resume", "admin", "resume", self.live_run)["exit_code"] != 0:
                if self.is_stopped.wait(1):
                    return

    def copy_run(self) -> None:
        index = next(self.counter)
        copies = self.output_directory / "copies"
        self.run_command("backup", "admin", "backup", self.live_run, "--output-directory", copies / f"backup-{index}")
        self.run_command("export", "export", self.live_run, "--output-directory", copies / f"model-{index}")

    def start_loop(self, action: Callable[[], None], interval_s: float) -> threading.Thread:
        def repeat_action() -> None:
            while not self.is_stopped.wait(interval_s):
                action()

        thread = threading.Thread(target=repeat_action)
        thread.start()
        return thread

    def start_polls(self) -> list[threading.Thread]:
        return [self.start_loop(self.poll_status, 0.7), self.start_loop(self.poll_ledger, 2)]

    def record_final_answers(self) -> None:
        export = ("ledger", "export", self.run_directory, "--format", "jsonl")
        self.run_command("final_ledger", *export)
        self.run_command("final_hops", *export, "--hops")
        step = json.loads(self.run_command("final_status", "status", self.run_directory, "--json")["stdout"])["step"]
        for first_step, last_step in ((0, step // 3), (step // 3 + 1, step)):
            self.run_command("final_period", *export, "--from-step", first_step, "--to-step", last_step)
        for call in read_lines(self.output_directory / "commands.jsonl"):
            if call["kind"] == "period" and call["exit_code"] == 0:
                self.run_command("repeated_period", *export, *call["arguments"][-4:])
        for path in sorted(self.output_directory.glob("copies/backup-*")):
            backup_step = json.loads(self.run_command("backup_status", "status", path, "--json")["stdout"])["step"]
            period = ("--format", "jsonl", "--from-step", 0, "--to-step", backup_step)
            self.run_command("repeated_period", "ledger", "export", path, *period)
            self.run_command("repeated_period", "ledger", "export", self.run_directory, *period)
            self.run_command("export", "export", path, "--output-directory", f"{path}-model")
        for path in sorted(self.run_directory.glob("lab/referee/evidence/*.evidence")):
            self.run_command("replay", "admin", "replay", path)
        options = [f"--dataset={path}" for path in self.run_directory.glob("dataset")]
        options += ["--output-directory", self.output_directory / "model"]
        self.run_command("export", "export", self.run_directory, *options)
