"""Follow docs/deployment.md on loopback with `join` processes, lose the whole lab, and restore it from a backup.

python -m benchmarks.independent_check.deployment OUTPUT_DIRECTORY

It writes two recordings for check.py, original/ and restored/. The second includes the first up to the backup.
"""

import argparse
import contextlib
import json
import re
import shutil
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.independent_check.recorder import Recorder
from benchmarks.independent_check.recording import Recording, parse_rows, read_archive, read_lines, select_events
from swarmpipe.runlog import entries

COORDINATORS = [f"coordinator-{index}" for index in range(3)]
MEMBERS = [f"etcd-{index}" for index in range(3)]
PORT_COUNT = 40
TIMEOUT_S = 120
REFUSAL_S = 20  # how long a lab without its log is watched
SETTINGS = {"seed": 91606, "audit_rate": 0.25, "holding_steps": 12, "snapshot_steps": 4, "start_worker_count": 6}


class Deployment(Recorder):
    def __init__(self, output_directory: Path) -> None:
        super().__init__(output_directory)
        self.run_directory.mkdir(parents=True)
        self.lab = self.run_directory / "lab"
        self.workers = self.run_directory / "workers"

    def expect(self, rule: str, is_met: object, detail: object = "") -> None:
        self.record_event("expectation", rule=rule, is_met=bool(is_met), detail=str(detail))

    def require_command(self, *arguments: object) -> str:
        call = self.run_command("setup", *arguments)
        if call["exit_code"] != 0:
            raise RuntimeError(f"{arguments=} failed: {call['stderr']}")
        return call["stdout"]

    def wait_for_steps(self, count: int) -> None:
        target = self.latest_step + count
        if not wait_until(lambda: self.latest_step >= target):
            raise TimeoutError(f"step={self.latest_step} did not reach {target=} within {TIMEOUT_S=}")

    def start_coordinators(self, lab: Path) -> None:
        for member, name in zip(MEMBERS, COORDINATORS, strict=True):
            self.start_process(member, "--config-file", "etcd/etcd.yaml", command="etcd", cwd=lab / name)
            self.start_process(name, "coordinator", lab / name)

    def start_referee(self) -> None:
        self.start_process("referee", "referee", self.lab / "referee")

    def create_invite(self, account: str) -> Path:
        wait_until(lambda: self.run_command("probe", "status", self.live_run)["exit_code"] == 0)
        path = self.output_directory / f"{account}.txt"
        options = ("--account", account, "--trusted", "--max-nodes", 20)
        path.write_text(self.require_command("invite", "create", self.live_run, *options))
        return path

    def start_worker(self, index: int, invite: Path) -> None:
        name = f"worker-{index}"
        self.record_event("planned", name=name, host_id=name, strategy=None, has_pass_events=False)
        identity = ("--host-id", name, "--account", name, "--stage", index % 2)
        caps = ("--threads", 1, "--upload-mbps", (5, 3, 2)[index % 3], "--listen-host", "127.0.0.1")
        options = ["--sync-evidence"] * (index % 3 == 0)
        self.start_process(name, "join", invite, "--directory", self.workers / name, *identity, *caps, *options)

    def list_worker_events(self, name: str, kind: str) -> list[dict]:
        return select_events(read_lines(self.workers / name / "events.jsonl"), kind)

    def get_balance(self, account: str) -> dict:
        call = self.run_command("balance", "ledger", "export", self.live_run, "--format", "jsonl")
        return next(row for row in parse_rows(call) if row["account"] == account)

    @contextlib.contextmanager
    def run_lab(self) -> Iterator[None]:
        """Start the lab and the polls. Afterward, kill every process."""
        threads = [self.start_loop(self.link_checkpoints, 0.4), *self.start_polls()]
        try:
            self.start_coordinators(self.lab)
            self.start_referee()
            yield
        finally:
            self.is_stopped.set()
            for thread in threads:
                thread.join()
            self.record_event("stopped")
            self.kill_processes(list(self.processes))
        (self.lab / "admin").rename(self.output_directory / "admin")  # Commands then read the disks.
        self.link_checkpoints()
        self.record_final_answers()


def wait_until(condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


def sum_credit(balance: dict) -> int:
    return balance["final"] + balance["pending"]


def create_run(deployment: Deployment, run_file: Path, base_port: int) -> None:
    for port in range(base_port, base_port + PORT_COUNT):
        socket.create_server(("127.0.0.1", port)).close()  # Raises if another program uses the port.
    corpus, dataset = run_file.with_name("corpus.txt"), run_file.with_name("dataset")
    corpus.write_text("".join(f"{index} cubed is {index**3}.\n" for index in range(40_000)))
    deployment.require_command("data", "prepare", corpus, "--output-directory", dataset)
    addresses = [f"--coordinator=127.0.0.1:{base_port + 10 * index}" for index in range(3)]
    addresses.append(f"--referee=127.0.0.1:{base_port + 30}")
    deployment.require_command("init", run_file, "--dataset", dataset, "--model=tiny", "--stage-count=2", *addresses)
    text = run_file.read_text()
    for key, value in SETTINGS.items():
        text, count = re.subn(rf"(?m)^(# *)?{key} = .*$", f"{key} = {value}", text)
        if count != 1:
            raise ValueError(f"{run_file} has {count} lines for {key=}")
    run_file.write_text(text)
    deployment.require_command("init", run_file, "--output-directory", deployment.lab)


def revoke_invite(deployment: Deployment, invite: Path, index: int) -> None:
    name = f"worker-{index}"
    before = deployment.get_balance(name)
    deployment.require_command("invite", "revoke", deployment.live_run, "--account", invite.stem)
    deployment.wait_for_steps(3)
    since = time.time()
    deployment.wait_for_steps(3)
    times = [event["time"] for event in deployment.list_worker_events(name, "update_lodged")]
    deployment.expect("revoked node gets no work", max(times) < since, f"{max(times)=} {since=}")
    after = deployment.get_balance(name)
    is_kept = sum_credit(after) >= sum_credit(before) > 0
    deployment.expect("revoked node keeps its credit", is_kept, f"{before=} {after=}")
    for directory in (deployment.workers / name, deployment.output_directory / "refused-worker"):
        deployment.kill_processes([name])
        call = deployment.run_command("refused", "join", invite, "--directory", directory, "--listen-host", "127.0.0.1")
        is_refused = call["exit_code"] == 1 and "revoked" in call["stdout"] + call["stderr"]
        deployment.expect("revoked invite admits nobody", is_refused, call)


def drain_worker(deployment: Deployment, name: str) -> None:
    before = deployment.get_balance(name)
    deployment.require_command("volunteer", "drain", "--directory", deployment.workers / name)
    wait_until(lambda: deployment.processes[name].poll() is not None)
    deployment.wait_for_steps(2)
    after = deployment.get_balance(name)
    deployment.expect("drain exits with 0", deployment.processes[name].poll() == 0)
    deployment.expect("drain loses no credit", sum_credit(after) >= sum_credit(before) > 0, f"{before=} {after=}")


def train_original(deployment: Deployment, backup: Path) -> None:
    with deployment.run_lab():
        invites = [deployment.create_invite("lab")] * 8 + [deployment.create_invite("guest")]
        for index, invite in enumerate(invites):
            deployment.start_worker(index, invite)
        deployment.wait_for_steps(12)
        with deployment.record_fault("restart", ["referee", "worker-0", "worker-1", "worker-2"]):
            deployment.kill_processes(["referee", "worker-0", "worker-1", "worker-2"])
            for index in range(3):
                deployment.start_worker(index, invites[index])
            deployment.wait_for_steps(10)
            deployment.start_referee()
        revoke_invite(deployment, invites[8], 8)
        drain_worker(deployment, "worker-7")
        deployment.require_command("admin", "backup", deployment.live_run, "--output-directory", backup)
        deployment.wait_for_steps(5)


def start_without_log(deployment: Deployment, lab: Path, label: str) -> None:
    """Start coordinators whose archives and etcd members are empty. None may create the run again."""
    try:
        deployment.start_coordinators(lab)
        time.sleep(REFUSAL_S)
    finally:
        deployment.kill_processes(list(deployment.processes))
    entry_counts = [len(read_archive(path.parent)[0]) for path in lab.glob("coordinator-*/archive.sqlite")]
    deployment.expect("lost run is not created again", not any(entry_counts), f"{label} {entry_counts=}")


def lose_log(deployment: Deployment, unused_lab: Path) -> None:
    lab = shutil.copytree(deployment.lab, unused_lab.with_name("emptied-lab"))
    for name in COORDINATORS:
        shutil.rmtree(lab / name / "etcd")
        shutil.copytree(unused_lab / name / "etcd", lab / name / "etcd")
        for path in (lab / name).glob("archive.sqlite*"):
            path.unlink()
    start_without_log(deployment, lab, "deleted databases, no referee")
    deployment.start_process("referee", "referee", lab / "referee")
    wait_until(lambda: select_events(read_lines(lab / "referee" / "events.jsonl"), "started")[2:])
    start_without_log(deployment, unused_lab, "unused directories, referee up")


def inherit_history(restored: Deployment, original: Deployment, backup_step: int) -> None:
    """Copy the evidence for the steps up to backup_step, so that the checker sees one run."""
    shutil.copytree(original.output_directory / "observed", restored.output_directory / "observed")
    end_time = Recording(original.output_directory).save_times[backup_step + 1]
    for source in [original.history_path, *original.run_directory.glob("*/*/events.jsonl")]:
        target = restored.output_directory / source.relative_to(original.output_directory)
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_text("".join(json.dumps(event) + "\n" for event in read_lines(source) if event["time"] < end_time))


def train_restored(restored: Deployment, original: Deployment, backup: Path, run_file: Path) -> None:
    restored.require_command("admin", "restore", backup, run_file, "--output-directory", restored.lab)
    backup_step = json.loads(restored.require_command("status", backup, "--json"))["step"]
    inherit_history(restored, original, backup_step)
    old_worker = shutil.copytree(original.workers / "worker-3", restored.output_directory / "old-worker")
    with restored.run_lab():
        invite = restored.create_invite("restored")
        old_options = ("--directory", old_worker, "--threads", 1, "--listen-host", "127.0.0.1")
        restored.start_process("old-worker", "join", original.output_directory / "lab.txt", *old_options)
        for index in range(10, 16):
            restored.start_worker(index, invite)
        wait_until(lambda: restored.latest_step >= backup_step)
        restored.wait_for_steps(16)
    old_events = read_lines(old_worker / "events.jsonl")
    is_excluded = len(select_events(old_events, "registered")) == len(
        original.list_worker_events("worker-3", "registered")
    )
    restored.expect("old worker cannot join a restored run", is_excluded)
    logs = [Recording(deployment.output_directory).log for deployment in (original, restored)]
    index = next(
        i for i, entry in enumerate(logs[0]) if isinstance(entry, entries.StepSaved) and entry.step == backup_step
    )
    restored.expect("restore continues the backup's log", logs[0][: index + 1] == logs[1][: index + 1])
    period = ("--format", "jsonl", "--from-step", 0, "--to-step", backup_step)
    for directory in (original.run_directory, backup, restored.run_directory):
        restored.run_command("repeated_period", "ledger", "export", directory, *period)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--base-port", type=int, default=17400, help=f"the first of {PORT_COUNT} free ports")
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    original, run_file, backup = Deployment(directory / "original"), directory / "run.toml", directory / "backup"
    create_run(original, run_file, arguments.base_port)
    unused_lab = shutil.copytree(original.lab, directory / "unused-lab")
    train_original(original, backup)
    lose_log(original, unused_lab)
    train_restored(Deployment(directory / "restored"), original, backup, run_file)


if __name__ == "__main__":
    main()
