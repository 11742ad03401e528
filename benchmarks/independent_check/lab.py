"""Runs a real lab on loopback through its commands, under random faults, and records every command and its reply.

python -m benchmarks.independent_check.lab NEW_DIRECTORY --dataset DATASET [--seed 1] [--store s3]

The lab has three coordinators with etcd, two referees, and two stages of five honest workers and a cheater. One fault
follows another as soon as a step is saved. Then verify.py judges NEW_DIRECTORY. `swarmpipe local` tests partitions.
"""

import argparse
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

from swarmpipe.testbed.s3_server import STORE_URL, S3Server

COORDINATORS = [f"coordinator-{index}" for index in range(3)]
ETCD_MEMBERS = [f"etcd-{index}" for index in range(3)]
REFEREES = ["referee", "referee-1"]
WORKERS = [f"worker-{index}" for index in range(10)]
CACHE_PATTERNS = ("store", "cache", "*.sqlite*", "stage-*/checkpoints")  # What a node can get back from the others.
STRATEGIES = ("zero_update", "bad_aggregate", "skip_layers", "bad_contribution", "withhold_evidence", "stale_weights")
RECOVERY_TIMEOUT_S = 150
SWARMPIPE = [sys.executable, "-m", "swarmpipe"]


def list_caches(directory):
    return [path for pattern in CACHE_PATTERNS for path in directory.glob(pattern)]


def copy_caches(source, target):
    for path in list_caches(target):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for path in list_caches(source):
        (copy_path := target / path.relative_to(source)).parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if path.is_dir() else shutil.copy2)(path, copy_path)


class Lab:
    """Restarts each process that exits with an error, as a service manager does. It works in the current directory."""

    def __init__(self, base_port):
        self.addresses = [f"127.0.0.1:{base_port + 10 * index}" for index in range(5)]
        self.processes, self.stopped_names, self.is_running = {}, set(), True
        self.lock, self.origin_time = threading.RLock(), time.time()

    def record_event(self, event, **fields):
        with Path("history.jsonl").open("ab", buffering=0) as file:
            file.write(json.dumps({"event": event, "time": time.time(), **fields}).encode() + b"\n")

    def run_command(self, command, timeout_s=120):
        start_time, digest = time.time(), None
        arguments = ["timeout", str(timeout_s), *SWARMPIPE, *command.split()]
        result = subprocess.run(arguments, capture_output=True, text=True)
        if command.startswith("export") and not result.returncode:
            data = b"".join(path.read_bytes() for path in sorted(Path("model").glob("*.safetensors")))
            digest = hashlib.sha256(data[8 + int.from_bytes(data[:8], "little") :]).hexdigest()
        outputs = {"exit_status": result.returncode, "stdout": result.stdout, "stderr": result.stderr}
        self.record_event("command", command=command, start_time=start_time, digest=digest, **outputs)
        return result

    def require_command(self, command):
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while (result := self.run_command(command)).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command=} failed for {RECOVERY_TIMEOUT_S} s: {result.stderr}")
            time.sleep(1)
        return result.stdout

    def start_service(self, name, arguments, role="", strategy=None, directory="."):
        def restart_process():
            while self.is_running:
                with self.lock:
                    if is_started := name not in self.stopped_names:
                        with Path("logs", f"{name}.log").open("ab") as log:
                            process = subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log)
                        self.processes[name] = process
                        self.record_event("started", name=name)
                if is_started:
                    self.record_event("exited", name=name, exit_code=process.wait())
                    if process.returncode == 0 or (strategy and process.returncode > 0):
                        return
                time.sleep(0.5)

        self.record_event("planned", name=name, role=role, host_id=name, strategy=strategy)
        threading.Thread(target=restart_process, daemon=True).start()

    def start_worker(self, name, stage_index, strategy=None, cheat_delay_s=0):
        program = [sys.executable, Path(__file__).with_name("join.py"), strategy or "honest"]
        options = f"--directory workers/{name} --account {name} --host-id {name} --stage {stage_index} --threads 1"
        command = f"{time.monotonic() + cheat_delay_s} join invite.txt {options} --listen-host 127.0.0.1"
        self.start_service(name, [*program, *command.split(), "--no-port-mapping"], "worker", strategy)

    def start_lab(self, dataset, store_url):
        Path("logs").mkdir()
        options = [f"--coordinator {address}" for address in self.addresses[:3]]
        options += [f"--referee {address}" for address in self.addresses[3:]]
        self.require_command(f"init run.toml --dataset {dataset} --model tiny --stage-count 2 {' '.join(options)}")
        text = Path("run.toml").read_text().replace("\n[run]\n", "\n[run]\nstep_interval_s = 3\naudit_rate = 0.1\n")
        Path("run.toml").write_text(text.replace("\n[lab]\n", f'\n[lab]\nstore = "{store_url}"\n'))
        self.require_command("init run.toml --output-directory lab")
        for name, member_name in zip(COORDINATORS, ETCD_MEMBERS, strict=True):
            self.start_service(member_name, ["etcd", "--config-file", "etcd/etcd.yaml"], directory=f"lab/{name}")
            self.start_service(name, [*SWARMPIPE, "coordinator", f"lab/{name}"], "coordinator")
        for name in REFEREES:
            self.start_service(name, [*SWARMPIPE, "referee", f"lab/{name}", "--threads", "1"], "referee")
        Path("invite.txt").write_text(self.require_command("invite create lab --account lab --trusted"))
        for index, name in enumerate(WORKERS):
            self.start_worker(name, index % 2)

    def poll_lab(self):
        while self.is_running:
            for address in self.addresses[:3]:
                self.run_command(f"status {address} --json", 10)
                self.run_command(f"ledger export {address} --format jsonl", 10)
            shutil.rmtree("model", ignore_errors=True)
            self.run_command("export lab --output-directory model", 20)

    def get_step(self):
        return json.loads(self.require_command("status lab --json"))["step"]

    def wait_for_steps(self, step_count):
        start_time, expected_step = time.monotonic(), self.get_step() + step_count
        while self.get_step() < expected_step:
            if time.monotonic() - start_time > RECOVERY_TIMEOUT_S:
                raise TimeoutError(f"{expected_step=} was not saved in {RECOVERY_TIMEOUT_S} s")
            time.sleep(1)
        print(f"      step {expected_step} after {time.monotonic() - start_time:.0f} s", flush=True)

    @contextmanager
    def kill_processes(self, names):
        with self.lock:
            self.stopped_names.update(names)
            processes = [self.processes[name] for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        yield
        self.stopped_names.difference_update(names)

    @contextmanager
    def pause_processes(self, names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
            self.record_event("paused", name=name)
        yield
        for name in names:
            self.record_event("resumed", name=name)
            self.processes[name].send_signal(signal.SIGCONT)

    def stop_lab(self):
        self.is_running = False
        with self.kill_processes(list(self.processes)):
            self.record_event("stopped")


class Faults:
    """Each inject_ method causes one fault that the manual says the lab survives."""

    def __init__(self, lab, seed, bucket):
        self.lab, self.random, self.bucket = lab, random.Random(seed), bucket

    def get_directory(self, name):
        return Path("workers" if name in WORKERS else "lab", name)

    def select_names(self):
        groups = (COORDINATORS, ETCD_MEMBERS, REFEREES, WORKERS)
        return [name for group in groups for name in self.random.sample(group, self.random.randint(0, len(group)))]

    def sleep_randomly(self):
        time.sleep(self.random.uniform(0.2, 12))

    def inject_kills(self):
        with self.lab.kill_processes(self.select_names()):
            self.sleep_randomly()

    def inject_pauses(self):
        with self.lab.pause_processes(self.select_names()):
            self.sleep_randomly()

    def inject_total_crash(self):
        with self.lab.kill_processes(list(self.lab.processes)):
            self.sleep_randomly()

    def inject_old_disks(self):
        """A worker keeps its evidence, and only its checkpoints are old."""
        names = [self.random.choice(COORDINATORS), self.random.choice(REFEREES), *self.random.sample(WORKERS, 4)]
        with self.lab.kill_processes(names):
            for name in names:
                copy_caches(self.get_directory(name), Path("images", name))
        self.lab.wait_for_steps(3)
        with self.lab.kill_processes(names):
            for name in names:
                copy_caches(Path("images", name), self.get_directory(name))
                self.lab.record_event("wiped", name=name)

    def inject_empty_disks(self):
        names = [self.random.choice(COORDINATORS), *REFEREES, *self.random.sample(WORKERS, self.random.choice((3, 10)))]
        with self.lab.kill_processes(names):
            for name in names:
                copy_caches(Path("empty"), self.get_directory(name))
                self.lab.record_event("wiped", name=name)

    def inject_damaged_objects(self):
        """One bit changes in a tenth of the objects of a running coordinator."""
        name = self.random.choice(COORDINATORS)
        for path in Path("lab", name, "store/objects").rglob("*"):
            if self.random.random() < 0.1:
                with suppress(OSError), path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), 0)
        self.lab.record_event("wiped", name=name)

    def inject_bucket_crash(self):
        if self.bucket:
            self.bucket.kill_process()
            self.sleep_randomly()
            self.bucket.start_process()

    def inject_rollback(self):
        """The command runs while processes crash."""
        command = f"admin rollback lab --step {self.lab.get_step() - 2}"
        (thread := threading.Thread(target=self.lab.run_command, args=[command])).start()
        time.sleep(self.random.uniform(0.5, 3))
        self.inject_kills()
        thread.join()

    def inject_restore(self):
        """The backup is old and the lab still runs, so the restore must find its latest store and fence it."""
        self.lab.require_command("admin backup lab --output-directory backup")
        self.lab.wait_for_steps(2)
        self.lab.require_command("admin restore backup run.toml --output-directory new-lab --yes")
        self.sleep_randomly()
        with self.lab.kill_processes(COORDINATORS + ETCD_MEMBERS + REFEREES):
            Path("lab").rename(f"replaced-lab-{time.time():.0f}")
            Path("new-lab").rename("lab")

    def inject_all(self, round_count):
        names = [name for name in vars(Faults) if name.startswith("inject_") and name != "inject_all"] * round_count
        self.random.shuffle(names)
        for index, name in enumerate(names):
            if index % 2 == 0:
                strategy, delay_s = self.random.choice(STRATEGIES), self.random.uniform(5, 20)
                self.lab.start_worker(f"cheater-{index}", index // 2 % 2, strategy, delay_s)
            print(f"{time.time() - self.lab.origin_time:4.0f} s {name}", flush=True)
            getattr(self, name)()
            self.lab.wait_for_steps(2)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--dataset", type=Path, required=True, help="the output of `swarmpipe data prepare`")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=1, help="how often each fault occurs")
    parser.add_argument("--store", choices=("directories", "s3"), default="directories")
    parser.add_argument("--base-port", type=int, default=14400, help="the first of 60")
    options = parser.parse_args()
    dataset, lab, bucket = options.dataset.absolute(), Lab(options.base_port), None
    options.directory.mkdir()
    os.chdir(options.directory)
    try:
        if options.store == "s3":
            bucket = S3Server(Path("s3"), range(options.base_port + 50, options.base_port + 58))
            os.environ.update(bucket.environment)
            bucket.start_process()
            bucket.wait_until_ready()
        lab.start_lab(dataset, STORE_URL if bucket else "")
        threading.Thread(target=lab.poll_lab, daemon=True).start()
        lab.wait_for_steps(4)
        Faults(lab, options.seed, bucket).inject_all(options.round_count)
        lab.require_command("admin finish lab")
        print(lab.run_command("check lab").stdout)
        if bucket:
            lab.require_command("admin backup lab --output-directory bucket")
    finally:
        lab.stop_lab()
        if bucket:
            bucket.kill_process()


if __name__ == "__main__":
    main()
