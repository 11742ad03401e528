"""A real lab on loopback, which is operated through its commands. Every command and its reply is recorded.

It has three coordinators with etcd, two referees, a portal, and two stages of five honest workers.
"""

import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from benchmarks.independent_check.disks import attach_disk

COORDINATORS = [f"coordinator-{index}" for index in range(3)]
ETCD_MEMBERS = [f"etcd-{index}" for index in range(3)]
REFEREES = ["referee", "referee-1"]
WORKERS = [f"worker-{index}" for index in range(10)]
LAB_MACHINES = COORDINATORS + REFEREES
ADDRESSES = [f"127.0.0.1:{7400 + 10 * index}" for index in range(6)]  # of LAB_MACHINES, and of the portal
RUN_KEYS = "step_interval_s = 3\naudit_rate = 0.1\nholding_steps = 40\n"
RECOVERY_TIMEOUT_S = 150
LOW_PRIORITY = ["nice", "-n", "5"]  # The workers use all CPU time that the lab and the commands leave.


def get_directory(name):
    return Path("workers" if name.startswith(("worker", "cheater")) else "lab", name)


def kill_groups(processes):
    """Return once the processes and their children have ended. All of them stop before the first connection closes."""
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)
    for process in processes:
        with suppress(ProcessLookupError):
            while True:
                process.poll()
                os.killpg(process.pid, 0)
                time.sleep(0.02)


class Lab:
    """Restarts each process that exits with an error, as a service manager does. It works in the current directory."""

    def __init__(self, builds_directory, previous_python=None):
        self.builds_directory, self.previous_python = builds_directory, previous_python
        self.processes, self.stopped_names, self.is_running = {}, set(), True
        self.lock, self.command_lock, self.commands = threading.RLock(), threading.RLock(), set()
        self.forfeiting_names, self.periods, self.origin_time = set(), [], time.time()

    def get_python(self):
        return [self.previous_python, "-I"] if self.previous_python else [sys.executable]

    def get_program(self, command):
        return [*self.get_python(), "-m", "swarmpipe", *command.split()]

    def record_event(self, event, **fields):
        with Path("history.jsonl").open("ab", buffering=0) as file:
            file.write(json.dumps({"event": event, "time": time.time(), **fields}).encode() + b"\n")

    def print_progress(self, text):
        print(f"{time.time() - self.origin_time:4.0f} s {text}", flush=True)

    def run_command(self, command, timeout_s=120):
        """SIGKILL ends it after timeout_s."""
        with self.command_lock:
            start_time, digest, pipes = time.time(), None, {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            process = subprocess.Popen(self.get_program(command), text=True, process_group=0, **pipes)
            self.commands.add(process)
        try:
            stdout, stderr = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            kill_groups([process])
            stdout, stderr = process.communicate()
        self.commands.discard(process)
        if command.startswith("export") and not process.returncode:
            data = b"".join(path.read_bytes() for path in sorted(Path("model").glob("*.safetensors")))
            digest = hashlib.sha256(data[8 + int.from_bytes(data[:8], "little") :]).hexdigest()
        outputs = {"exit_status": process.returncode, "stdout": stdout, "stderr": stderr}
        self.record_event("command", command=command, start_time=start_time, digest=digest, **outputs)
        return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)

    def require_command(self, command):
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while (result := self.run_command(command)).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command=} failed for {RECOVERY_TIMEOUT_S} s: {result.stderr}")
            time.sleep(1)
        return result.stdout

    def allow_forfeit(self, name):
        """The owner follows the message of a worker that lacks evidence. It applies from the next start on."""
        self.record_event("forfeit_allowed", name=name)
        self.forfeiting_names.add(name)

    def start_service(self, name, get_arguments, role="", strategy=None, directory="."):
        def restart_process():
            while self.is_running:
                with self.lock:
                    if is_started := name not in self.stopped_names and self.is_running:
                        with Path("logs", f"{name}.log").open("ab") as log:
                            options = {"cwd": directory, "stdout": log, "stderr": log, "process_group": 0}
                            process = self.processes[name] = subprocess.Popen(get_arguments(), **options)
                        self.record_event("started", name=name)
                if is_started:
                    self.record_event("exited", name=name, exit_code=process.wait())
                    if process.returncode == 0 or (strategy and process.returncode > 0):
                        return
                time.sleep(2 if is_started and process.returncode > 0 else 0.5)

        self.record_event("planned", name=name, role=role, host_id=name, strategy=strategy)
        threading.Thread(target=restart_process, daemon=True).start()

    def start_worker(self, name, stage_index, strategy=None, cheat_delay_s=0, probability=1.0):
        """An honest worker of this release runs a build, which updates itself."""
        cheat = [strategy or "honest", str(time.monotonic() + cheat_delay_s), str(probability)]
        command = f"join invite.txt --directory workers/{name} --account {name} --host-id {name} --stage {stage_index}"
        command += " --threads 1 --listen-host 127.0.0.1 --no-port-mapping --dedicated"

        def get_arguments():
            if strategy or self.previous_python:
                return [
                    *LOW_PRIORITY,
                    *self.get_python(),
                    Path(__file__).with_name("join.py"),
                    *cheat,
                    *command.split(),
                ]
            options = " --auto-update release-key/1.root.json" + " --forfeit-audits" * (name in self.forfeiting_names)
            python = self.builds_directory / "installed/bin/python3"
            return [*LOW_PRIORITY, python, "-I", "-m", "swarmpipe", *(command + options).split()]

        if not get_directory(name).is_mount():
            attach_disk(get_directory(name))
        self.start_service(name, get_arguments, "worker", strategy)

    def set_store(self, store_url):
        lines = [line for line in Path("run.toml").read_text().splitlines(True) if not line.startswith("store =")]
        Path("run.toml").write_text("".join(lines).replace("\n[lab]\n", f'\n[lab]\nstore = "{store_url}"\n'))

    def create_lab(self, corpus_directory, store_url):
        Path("logs").mkdir()
        options = "--format files --heldout-fraction 0.06 --output-directory dataset"
        self.require_command(f"data prepare {corpus_directory} {options}")
        options = [f"--coordinator {address}" for address in ADDRESSES[:3]]
        options += [f"--referee {address}" for address in ADDRESSES[3:5]]
        self.require_command(f"init run.toml --dataset dataset --model tiny --stage-count 2 {' '.join(options)}")
        keys = RUN_KEYS if self.previous_python else f"{RUN_KEYS}total_tokens = 0\n"
        Path("run.toml").write_text(Path("run.toml").read_text().replace("\n[run]\n", f"\n[run]\n{keys}"))
        if store_url:
            self.set_store(store_url)
        self.require_command("init run.toml --output-directory lab")
        attach_disk(Path("payouts"))
        self.attach_lab()

    def attach_lab(self):
        for name in (*LAB_MACHINES, "admin"):
            attach_disk(get_directory(name))

    def start_lab(self):
        for name, member_name in zip(COORDINATORS, ETCD_MEMBERS, strict=True):
            self.start_service(member_name, lambda: ["etcd", "--config-file=etcd/etcd.yaml"], directory=f"lab/{name}")
            self.start_service(name, lambda name=name: self.get_program(f"coordinator lab/{name}"), "coordinator")
        for name in REFEREES:
            self.start_service(name, lambda name=name: self.get_program(f"referee lab/{name} --threads 1"), "referee")

    def start_portal(self):
        """A restore needs a new key for it."""
        if is_new := "portal" not in self.processes:
            self.stopped_names.add("portal")
            self.start_service("portal", lambda: self.get_program(f"portal portal --listen {ADDRESSES[5]}"))
        with self.kill_processes(["portal"]):
            if not is_new:
                shutil.rmtree("portal")
            self.require_command("admin add-portal lab/coordinator-0 --output-directory portal")

    def start_workers(self):
        for index, name in enumerate(WORKERS):
            self.start_worker(name, index % 2)

    def poll_lab(self):
        while self.is_running:
            address = random.choice(ADDRESSES[:3])
            self.run_command(f"status {address} --json", 10)
            self.run_command(f"ledger export {address} --format jsonl", 10)
            self.run_command(f"volunteer ledger --directory workers/{random.choice(WORKERS)}", 10)
            if self.periods:
                self.run_command(random.choice(self.periods), 10)
            shutil.rmtree("model", ignore_errors=True)
            self.run_command("export lab --output-directory model", 20)

    def close_period(self, options):
        """Export a period now, and again in later polls."""
        self.require_command(command := f"ledger export lab {options} --format jsonl")
        self.periods.append(command)

    def get_status(self):
        return json.loads(self.require_command("status lab --json"))

    def get_step(self):
        return self.get_status()["step"]

    def wait_until(self, condition, description, timeout_s=RECOVERY_TIMEOUT_S):
        start_time = time.monotonic()
        while not condition():
            if time.monotonic() - start_time > timeout_s:
                raise TimeoutError(f"expected {description} within {timeout_s=}")
            time.sleep(1.5)
        print(f"         {description} after {time.monotonic() - start_time:.0f} s", flush=True)

    def wait_for_steps(self, step_count):
        expected_step = self.get_step() + step_count
        self.wait_until(lambda: self.get_step() >= expected_step, f"step {expected_step}")

    @contextmanager
    def kill_processes(self, names):
        with self.lock:
            self.stopped_names.update(names)
            processes = [self.processes[name] for name in names if name in self.processes]
        kill_groups(processes)
        yield
        self.stopped_names.difference_update(names)

    @contextmanager
    def kill_commands(self):
        """Only the calling thread can start a command meanwhile."""
        with self.command_lock:
            kill_groups(list(self.commands))
            yield

    @contextmanager
    def pause_processes(self, names):
        def send_signals(signal_number):
            for name in names:
                with suppress(ProcessLookupError):
                    os.killpg(self.processes[name].pid, signal_number)

        send_signals(signal.SIGSTOP)
        for name in names:
            self.record_event("paused", name=name)
        yield
        for name in names:
            self.record_event("resumed", name=name)
        send_signals(signal.SIGCONT)

    def stop_lab(self):
        self.is_running = False
        with self.kill_processes(list(self.processes)), self.kill_commands():
            self.record_event("stopped")
