"""A real run on loopback: each process is started with the command that the manuals give."""

import contextlib
import json
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import sys
import time

from swarmpipe.cli.main import main
from swarmpipe.testbed.launch.preparation import RANDOM_PORTS
from tests.cli.commands import capture_command, run_command

WAIT_TIMEOUT_S = 90
PORT_COUNT = 17


def wait_until(get_value, describe_state=str):
    """Return the first true result of get_value."""
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is false after {WAIT_TIMEOUT_S} s\n{describe_state()}"
        time.sleep(0.2)
    return value


def execute_command(log_path, arguments, prepare, environment):
    os.environ.update(environment)
    with log_path.open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    if prepare:
        prepare()
    sys.exit(main(arguments))


class ForkedCommand:
    """A command with the interface of subprocess.Popen. It forks from a server that has imported torch once."""

    def __init__(self, log_path, arguments, prepare):
        context = multiprocessing.get_context("forkserver")
        context.set_forkserver_preload(["swarmpipe.volunteer.runner", "swarmpipe.referee.process", "aiohttp.web"])
        log_path.touch()
        environment = {name: value for name, value in os.environ.items() if name.startswith("AWS_")}
        self._process = context.Process(
            target=execute_command, args=(log_path, list(map(str, arguments)), prepare, environment)
        )
        self._process.start()
        self.pid, self.kill, self.wait = self._process.pid, self._process.kill, self._process.join

    def poll(self):
        return self._process.exitcode

    def get_niceness(self):
        return os.getpriority(os.PRIO_PROCESS, self._process.pid)

    def send_signal(self, signal_number):
        os.kill(self._process.pid, signal_number)


def reserve_ports(stack):
    """Bind consecutive ports without listening, so that no other test selects them. Return the first."""
    while True:
        first_port = random.randrange(10_000, RANDOM_PORTS.start - PORT_COUNT)  # `local` binds its ports late
        with contextlib.ExitStack() as attempt, contextlib.suppress(OSError):
            for port in range(first_port, first_port + PORT_COUNT):
                reservation = attempt.enter_context(socket.socket())
                reservation.bind(("127.0.0.1", port))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            stack.enter_context(attempt.pop_all())
            return first_port


class Deployment(contextlib.ExitStack):
    """Two stages of a preset."""

    def __init__(self, directory, dataset, coordinator_count=1, settings="", referee_count=1, store="", model="tiny"):
        super().__init__()
        self.directory, self.lab, self.path = directory, directory / "lab", directory / "run.toml"
        self.port = reserve_ports(self)
        self.processes = {}
        self.callback(self.kill_processes)
        addresses = [f"--coordinator=127.0.0.1:{self.port + 4 * index}" for index in range(coordinator_count)]
        addresses += [f"--referee=127.0.0.1:{self.port + 12}", f"--relay=127.0.0.1:{self.port + 13}"]
        addresses += [f"--referee=127.0.0.1:{self.port + 13 + index}" for index in range(1, referee_count)]
        run_command("init", self.path, "--dataset", dataset, f"--model={model}", "--stage-count=2", *addresses)
        text = self.path.read_text().replace("[lab]\n", f'[lab]\nstore = "{store}"\n' if store else "[lab]\n")
        self.path.write_text(text + settings)
        run_command("init", self.path, "--output-directory", self.lab)

    def start_command(self, name, *arguments, prepare=None):
        """prepare runs in the new process, before the command."""
        self.processes[name] = ForkedCommand(self.directory / f"{name}.log", arguments, prepare)

    def start_lab(self, *names):
        for name in names:
            if (self.lab / name / "etcd").exists():
                with (self.directory / f"etcd-{name}.log").open("ab") as log:
                    command = ["etcd", "--config-file", "etcd/etcd.yaml"]
                    self.processes[f"etcd-{name}"] = subprocess.Popen(command, stderr=log, cwd=self.lab / name)
            self.start_command(name, name.partition("-")[0], self.lab / name)

    def start_without_referee(self, *names):
        """Start names, and the referee only until it has confirmed the creation of the run."""
        self.start_lab("referee", *names)
        self.wait_for_status(bool)
        self.stop_process("referee", signal.SIGKILL)

    def start_worker(self, name, invite, *options, prepare=None, is_yielding=False):
        options += ("--directory", self.directory / name, "--threads=1", "--listen-host=127.0.0.1", "--upload-mbps=3")
        options += () if is_yielding else ("--dedicated",)
        self.start_command(name, "join", invite, *options, prepare=prepare)

    def start_lab_workers(self, prefix="worker"):
        """One machine is one host, so each of the three copies of a stage names its own."""
        invite = self.create_invite("lab", "--trusted")
        for index in range(6):
            name = f"{prefix}-{index}"
            self.start_worker(name, invite, "--host-id", name, "--account", name)

    def create_invite(self, account, *options):
        self.wait_for_status(lambda status: any(row["is_leader"] for row in status["coordinators"]))
        return run_command("invite", "create", self.lab, "--account", account, *options).strip()

    def get_status(self):
        exit_status, output, _ = capture_command("status", self.lab, "--json")
        return json.loads(output) if exit_status == 0 else None

    def wait_for_status(self, is_expected):
        return self.wait_until(lambda: (status := self.get_status()) and is_expected(status) and status)

    def wait_for_steps(self, step_count):
        first_step = self.wait_for_status(bool)["step"]
        return self.wait_for_status(lambda status: status["step"] >= first_step + step_count)

    def wait_for_progress(self, name, text):
        """Wait until `volunteer status` prints text, and return its output."""

        def get_output():
            output = capture_command("volunteer", "status", "--directory", self.directory / name)[1]
            return text in output and output

        return self.wait_until(get_output)

    def wait_until(self, get_value):
        return wait_until(get_value, lambda: "\n".join(f"{n}:\n{self.read_log(n)[-1200:]}" for n in self.processes))

    def wait_for_exit(self, name):
        self.wait_until(lambda: self.processes[name].poll() is not None)
        return self.processes[name].poll()

    def stop_process(self, name, signal_number=signal.SIGINT):
        self.processes[name].send_signal(signal_number)
        return self.wait_for_exit(name)

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def check_logs(self, *secrets):
        for name in self.processes:
            log = self.read_log(name)
            assert "Traceback" not in log, f"{name}:\n{log}"
            assert not any(secret in log for secret in secrets), name

    def kill_processes(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
