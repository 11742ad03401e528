"""Runs one machine's part of a fault schedule, and records every command's result. It imports nothing of swarmpipe.

python machine.py SCHEDULE MACHINE_INDEX LAB_DIRECTORY DATA_DIRECTORY OUTPUT_DIRECTORY HOST...

It needs root on a disposable machine, because it changes routes and the clock. Start it on all ten hosts at once, and
again after a power loss, which must spare OUTPUT_DIRECTORY. LAB_DIRECTORY is the output of `swarmpipe init`.
"""

import hashlib
import json
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from msgspec.msgpack import decode
from schedules import COORDINATORS, EVIDENCE, HOSTS, LAB, OPERATOR, SCHEDULES, SUBMISSION

INVITE_PORT = 7390
TRIGGER_TIMEOUT_S = 20


def run_shell(command):
    return subprocess.run(command, shell=True, capture_output=True, text=True)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def read_entries(entry_type):
    """Return the entries of entry_type in this machine's archive."""
    for path in sorted(Path("lab").glob("*/archive.sqlite")):
        with suppress(sqlite3.Error), closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as connection:
            query = "SELECT data FROM entries WHERE instr(data, ?) ORDER BY entry_index"
            if rows := connection.execute(query, [entry_type.encode()]).fetchall():
                return [decode(data) for (data,) in rows]
    return []


def count_triggers(trigger):
    if trigger == EVIDENCE:  # The count includes the temporary file, which precedes the conviction.
        return len(list(Path("lab").glob("referee*/evidence/*")))
    if trigger == SUBMISSION:
        return sum(path.read_bytes().count(b'"update_lodged"') for path in Path("workers").glob("*/events.jsonl"))
    return len(read_entries(trigger))


def resolve_machines(machines):
    """Replace "leader" with its index, and "follower" with another coordinator, preferably a supervising one."""
    indices = {}
    for roles in read_entries("RolesAssigned")[-1:]:
        others = [index for index in roles["supervisor_indices"] + COORDINATORS if index != roles["leader_index"]]
        indices = {"leader": roles["leader_index"], "follower": others[0]}
    return [indices.get(machine, machine) for machine in machines]


class Machine:
    def __init__(self, schedule, index, output_directory, hosts):
        self.schedule, self.index, self.output_directory, self.hosts = schedule, index, output_directory, hosts
        origin_path = output_directory / "origin.json"
        if not origin_path.exists():
            origin_path.write_text(json.dumps([time.monotonic(), time.time()]))
        self.origin_time, self.origin_unix_time = json.loads(origin_path.read_text())
        self.processes, self.stopped_prefixes = {}, []

    def get_elapsed_s(self):
        return time.monotonic() - self.origin_time

    def get_true_time(self):
        return self.origin_unix_time + self.get_elapsed_s()

    def wait_until(self, elapsed_s):
        time.sleep(max(0, elapsed_s - self.get_elapsed_s()))

    def record_event(self, event, **fields):
        with (self.output_directory / "history.jsonl").open("ab", buffering=0) as file:
            fields = {"event": event, "time": self.get_true_time(), "machine": self.index, **fields}
            file.write(json.dumps(fields).encode() + b"\n")

    def redirect_events(self, node_directory):
        """Keep the node's event file in output_directory, because it is not synced."""
        path = self.output_directory / "events" / node_directory.name
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            path.touch()
            node_directory.mkdir(0o700, parents=True, exist_ok=True)
            (node_directory / "events.jsonl").symlink_to(path)

    def run_command(self, command, timeout_s=150):
        start_time, result = self.get_true_time(), run_shell(f"timeout {timeout_s} swarmpipe {command}")
        outputs = {"exit_status": result.returncode, "stdout": result.stdout, "stderr": result.stderr}
        self.record_event("command", command=command, start_time=start_time, **outputs)
        return result

    def roll_back(self, step_count):
        step = json.loads(self.run_command("status lab --json").stdout)["step"]
        self.run_command(f"admin rollback lab --step {step - step_count}")

    def export_model(self, options=""):
        directory = f"model-{time.monotonic()}"
        result = self.run_command(f"export lab --output-directory {directory} {options}", 20)
        if result.returncode == 0:
            data = b"".join(path.read_bytes() for path in sorted(Path(directory).glob("*.safetensors")))
            tensors = data[8 + int.from_bytes(data[:8], "little") :]
            self.record_event("exported", stdout=result.stdout, digest=hashlib.sha256(tensors).hexdigest())

    def keep_running(self, name, command, directory="."):
        """Restart the process after each exit with an error, as a service manager does."""
        while self.get_elapsed_s() < self.schedule.duration_s:
            if not name.startswith(tuple(self.stopped_prefixes)):
                with (self.output_directory / f"{name}.log").open("ab") as log:
                    self.processes[name] = subprocess.Popen(command.split(), cwd=directory, stdout=log, stderr=log)
                exit_status = self.processes[name].wait()
                self.record_event("exited", name=name, exit_status=exit_status)
                if exit_status == 0:
                    return
            time.sleep(0.5)

    def send_signal(self, prefix, signal_number):
        for name, process in list(self.processes.items()):
            if name.startswith(prefix):
                process.send_signal(signal_number)

    @contextmanager
    def kill_processes(self, *prefixes):
        self.stopped_prefixes += prefixes
        self.send_signal(prefixes, signal.SIGKILL)
        yield
        for prefix in prefixes:
            self.stopped_prefixes.remove(prefix)

    def kill_stage(self, stage_index):
        names = []
        for path in Path("workers").glob("*/events.jsonl"):
            lines = [line for line in path.read_bytes().splitlines() if b'"step_applied"' in line]
            if json.loads(lines[-1])["stage_index"] == stage_index:
                names.append(path.parent.name)
        return self.kill_processes(*names)

    @contextmanager
    def freeze_processes(self, prefix):
        self.send_signal(prefix, signal.SIGSTOP)
        yield
        self.send_signal(prefix, signal.SIGCONT)

    @contextmanager
    def drop_packets(self, machines):
        """Route packets to an interface without a reader, so that the sender gets no error."""
        addresses = [socket.gethostbyname(self.hosts[index]) for index in resolve_machines(machines)]
        for address in addresses:
            run_shell(f"ip route replace {address} dev sink").check_returncode()
        yield
        for address in addresses:
            run_shell(f"ip route del {address} dev sink")

    @contextmanager
    def isolate_referees(self, machines):
        """Like drop_packets, but the referees send nothing while the routes change."""
        with ExitStack() as stack:
            with self.freeze_processes("referee"):
                stack.enter_context(self.drop_packets(machines))
            yield

    @contextmanager
    def shift_clock(self, offset_s):
        time.clock_settime(time.CLOCK_REALTIME, self.get_true_time() + offset_s)
        yield
        time.clock_settime(time.CLOCK_REALTIME, self.get_true_time())

    def run_action(self, action):
        end_s = action.start_s + action.duration_s
        if self.get_elapsed_s() > (action.start_s if action.trigger else end_s):
            return
        self.wait_until(action.start_s)
        if self.index not in resolve_machines(action.machines):
            return
        if action.trigger:
            trigger_count, deadline_s = count_triggers(action.trigger), action.start_s + TRIGGER_TIMEOUT_S
            while count_triggers(action.trigger) == trigger_count and self.get_elapsed_s() < deadline_s:
                time.sleep(0.001 if action.trigger == EVIDENCE else 0.02)
            end_s = self.get_elapsed_s() + action.duration_s
        result = getattr(self, action.method)(action.argument)
        if action.duration_s:
            with result:
                self.record_event("fault_started", method=action.method, argument=action.argument)
                self.wait_until(end_s)
            self.record_event("fault_ended", method=action.method, argument=action.argument)

    def run_worker(self, name, invite_name, options, strategy="honest", cheat_start_s=0):
        self.redirect_events(Path("workers", name))
        invite_path = self.output_directory / f"{name}.invite"
        while not invite_path.exists():
            time.sleep(1)
            with suppress(OSError):
                urllib.request.urlretrieve(f"http://{self.hosts[OPERATOR[0]]}:{INVITE_PORT}/{invite_name}", invite_path)
        program = f"{sys.executable} {Path(__file__).with_name('join.py')} {strategy}"
        options += f" --directory workers/{name} --threads 1 --no-port-mapping"
        self.record_event("planned", name=name, host_id=self.index, strategy=None if strategy == "honest" else strategy)
        self.keep_running(name, f"{program} {self.origin_time + cheat_start_s} join {invite_path} {options}")

    def publish_invites(self):
        Path("invites").mkdir()
        start_thread(self.keep_running, "invites", f"{sys.executable} -m http.server {INVITE_PORT} -d invites")
        accounts = {"lab": "--trusted"} | {f"worker-{index}-cheater": "" for index in self.schedule.cheaters}
        for account, options in accounts.items():
            while (result := self.run_command(f"invite create lab --account {account} {options}")).returncode:
                time.sleep(1)
            Path("invites", account).write_text(result.stdout)

    def poll_run(self):
        while self.get_elapsed_s() < self.schedule.duration_s:
            if self.index in COORDINATORS:
                self.run_command(f"status {self.hosts[self.index]}:7400 --json", 10)
                self.run_command(f"ledger export {self.hosts[self.index]}:7400 --format jsonl", 10)
            else:
                self.export_model()
            time.sleep(4)

    def start_processes(self):
        index = self.index
        if index in COORDINATORS:
            self.redirect_events(Path(f"lab/coordinator-{index}"))
            start_thread(self.keep_running, "etcd", "etcd --config-file etcd/etcd.yaml", f"lab/coordinator-{index}")
            start_thread(self.keep_running, "coordinator", f"swarmpipe coordinator lab/coordinator-{index}")
        if index in OPERATOR:
            for path in Path("lab").glob("referee*"):
                self.redirect_events(path)
                start_thread(self.keep_running, path.name, f"swarmpipe referee {path} --threads 1")
            start_thread(self.keep_running, "relay", "swarmpipe relay lab/relay-0")
            if not Path("invites").exists():
                start_thread(self.publish_invites)
        if index in LAB:
            start_thread(self.poll_run)
        for stage_index in range(3) if index in HOSTS else ():
            name = f"worker-{index}-{stage_index}"
            start_thread(self.run_worker, name, "lab", f"--account {name} --stage {stage_index}")
        if index in self.schedule.cheaters:
            name = f"worker-{index}-cheater"
            start_thread(self.run_worker, name, name, "", *self.schedule.cheaters[index])

    def run_schedule(self):
        run_shell("ip tuntap add sink mode tun; ip link set sink up; ip route flush dev sink")
        run_shell("sysctl net.ipv4.tcp_congestion_control=cubic").check_returncode()
        files = run_shell("find workers -type f -not -path '*evidence*' -printf '%p %s\n'").stdout
        self.record_event("machine_started", files=files.splitlines())
        for action in self.schedule.actions:
            start_thread(self.run_action, action)
        time.sleep(0.3)  # Faults that outlast a power loss apply before any process starts.
        self.start_processes()
        self.wait_until(self.schedule.duration_s)
        if self.index in OPERATOR:
            self.run_command("ledger export lab --hops", 15)
            self.export_model()
        if self.index == 0:
            self.run_command("check lab", 15)
        self.wait_until(self.schedule.duration_s + 12)
        self.send_signal("", signal.SIGKILL)
        files = "find lab workers -name events.jsonl -o -name 'archive.sqlite*'"
        run_shell(f"{files} | tar czhf {self.output_directory}/files.tar.gz -T -")
        shutil.rmtree(self.output_directory / "events")
        run_shell(f"gzip {self.output_directory}/*.log {self.output_directory}/history.jsonl")


def main():
    schedule_name, index, lab_directory, data_directory, output_directory, *hosts = sys.argv[1:]
    if not Path(data_directory).exists():
        shutil.copytree(lab_directory, Path(data_directory, "lab"))
        os.sync()
    os.chdir(data_directory)
    Path(output_directory).mkdir(parents=True, exist_ok=True)
    Machine(SCHEDULES[schedule_name], int(index), Path(output_directory), hosts).run_schedule()


if __name__ == "__main__":
    main()
