"""A real run on loopback: each process is started with the command that the manuals give."""

import contextlib
import json
import random
import signal
import socket
import subprocess
import sys
import time

from tests.cli.commands import capture_command, run_command

WAIT_TIMEOUT_S = 90
PORT_COUNT = 14


def wait_until(get_value, describe_state=str):
    """Return the first true result of get_value."""
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is false after {WAIT_TIMEOUT_S} s\n{describe_state()}"
        time.sleep(0.2)
    return value


def reserve_ports(stack):
    """Bind consecutive ports without listening, so that no other test selects them. Return the first."""
    while True:
        first_port = random.randrange(10_000, 30_000)
        with contextlib.ExitStack() as attempt, contextlib.suppress(OSError):
            for port in range(first_port, first_port + PORT_COUNT):
                reservation = attempt.enter_context(socket.socket())
                reservation.bind(("127.0.0.1", port))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            stack.enter_context(attempt.pop_all())
            return first_port


class Deployment(contextlib.ExitStack):
    """Two stages of the tiny preset."""

    def __init__(self, directory, dataset, coordinator_count=1, settings=""):
        super().__init__()
        self.directory, self.lab, self.path = directory, directory / "lab", directory / "run.toml"
        self.port = reserve_ports(self)
        self.processes = {}
        self.callback(self.kill_processes)
        addresses = [f"--coordinator=127.0.0.1:{self.port + 4 * index}" for index in range(coordinator_count)]
        addresses += [f"--referee=127.0.0.1:{self.port + 12}", f"--relay=127.0.0.1:{self.port + 13}"]
        run_command("init", self.path, "--dataset", dataset, "--model=tiny", "--stage-count=2", *addresses)
        self.path.write_text(self.path.read_text() + settings)
        run_command("init", self.path, "--output-directory", self.lab)

    def start_process(self, name, command, working_directory=None):
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=working_directory
            )

    def start_command(self, name, *arguments):
        self.start_process(name, [sys.executable, "-m", "swarmpipe", *map(str, arguments)])

    def start_lab(self, *names):
        for name in names:
            if (self.lab / name / "etcd").exists():
                self.start_process(f"etcd-{name}", ["etcd", "--config-file", "etcd/etcd.yaml"], self.lab / name)
            self.start_command(name, name.partition("-")[0], self.lab / name)

    def start_worker(self, name, invite, *options):
        directory = self.directory / name
        self.start_command(
            name, "join", invite, "--directory", directory, "--threads=1", "--listen-host=127.0.0.1", *options
        )

    def start_lab_workers(self, prefix="worker"):
        """One machine is one host, so each of the three copies of a stage names its own."""
        invite = self.create_invite("lab", "--trusted")
        for index in range(6):
            name = f"{prefix}-{index}"
            self.start_worker(name, invite, "--host-id", name, "--account", name, "--upload-mbps=3")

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
        return self.processes[name].returncode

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
