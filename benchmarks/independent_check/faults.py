"""The faults and operations that the manual says a lab survives."""

import json
import os
import random
import shutil
import threading
import time
from contextlib import suppress
from pathlib import Path

from benchmarks.independent_check.builds import VERSIONS
from benchmarks.independent_check.disks import EVENTS_NAME, cut_power, detach_disk, replace_contents, run_program
from benchmarks.independent_check.lab import (
    COORDINATORS,
    ETCD_MEMBERS,
    LAB_MACHINES,
    REFEREES,
    WORKERS,
    get_directory,
)

CACHE_PATTERNS = ("store", "cache", "*.sqlite*", "stage-*/checkpoints")  # What a node can get back from the others.
STRATEGIES = ("zero_update", "bad_aggregate", "skip_layers", "bad_contribution", "withhold_evidence", "stale_weights")
STRATEGIES += ("abandon_audit", "resubmitted_update", "false_accusation", "false_heartbeat", "mutate_and_forge")
UPDATE_TIMEOUT_S = 400


def list_caches(directory):
    return [path for pattern in CACHE_PATTERNS for path in directory.glob(pattern)]


def copy_caches(source, target):
    for path in list_caches(target):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for path in list_caches(source):
        (copy_path := target / path.relative_to(source)).parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if path.is_dir() else shutil.copy2)(path, copy_path)
    if target.is_mount():
        run_program("sync", "--file-system", target)


def list_processes(machine_names):
    members = [member for name, member in zip(COORDINATORS, ETCD_MEMBERS, strict=True) if name in machine_names]
    return [*machine_names, *members]


class Faults:
    """Each inject_ method causes one fault."""

    def __init__(self, lab, seed, bucket):
        self.lab, self.random, self.bucket = lab, random.Random(seed), bucket
        self.versions, self.cheater_names = list(VERSIONS), []

    def select_names(self, groups=(COORDINATORS, ETCD_MEMBERS, REFEREES, WORKERS)):
        return [name for group in groups for name in self.random.sample(group, self.random.randint(0, len(group)))]

    def sleep_randomly(self):
        time.sleep(self.random.uniform(0.2, 12))

    def start_cheater(self, strategy=None):
        self.cheater_names.append(name := f"cheater-{len(self.cheater_names)}")
        plan = self.random.choice(STRATEGIES), self.random.uniform(5, 40), self.random.choice((1.0, 1.0, 0.1))
        self.lab.start_worker(name, len(self.cheater_names) % 2, *((strategy, 10) if strategy else plan))

    def cut_machines(self, names, other_directories=()):
        with self.lab.kill_processes(list_processes(names)):
            with self.lab.kill_commands():
                for directory in (*map(get_directory, names), *other_directories):
                    cut_power(directory)
            self.lab.record_event("power_lost", names=names)
            self.sleep_randomly()

    def inject_kills(self):
        with self.lab.kill_processes(self.select_names()):
            self.sleep_randomly()

    def inject_pauses(self):
        with self.lab.pause_processes(self.select_names()):
            self.sleep_randomly()

    def inject_total_power_loss(self):
        """It includes the operator's machine, but not the bucket, whose durability is its own."""
        self.cut_machines(LAB_MACHINES + WORKERS + self.cheater_names, [Path("lab/admin"), Path("payouts")])

    def inject_power_losses(self):
        self.cut_machines(self.select_names((COORDINATORS, REFEREES, WORKERS)))

    def inject_old_caches(self):
        """A coordinator keeps its etcd data, and a worker its evidence."""
        names = [self.random.choice(COORDINATORS), self.random.choice(REFEREES), *self.random.sample(WORKERS, 4)]
        with self.lab.kill_processes(names):
            for name in names:
                copy_caches(get_directory(name), Path("images", name))
        self.lab.wait_for_steps(3)
        with self.lab.kill_processes(names):
            for name in names:
                copy_caches(Path("images", name), get_directory(name))
                self.lab.record_event("wiped", name=name)
        shutil.rmtree("images")

    def inject_empty_caches(self):
        names = [self.random.choice(COORDINATORS), *REFEREES, *self.random.sample(WORKERS, self.random.choice((3, 10)))]
        with self.lab.kill_processes(names):
            for name in names:
                copy_caches(Path("empty"), get_directory(name))
                self.lab.record_event("wiped", name=name)

    def inject_old_disks(self):
        """Whole directories return. The workers lack evidence, and their owners later forfeit those checks."""
        names = [self.random.choice(REFEREES), *self.random.sample(WORKERS, 3)]
        with self.lab.kill_processes(names), self.lab.kill_commands():
            for name in names:
                shutil.copytree(get_directory(name), Path("images", name), symlinks=True)
        self.lab.wait_for_steps(4)
        with self.lab.kill_processes(names), self.lab.kill_commands():
            for name in names:
                replace_contents(get_directory(name), Path("images", name))
                self.lab.record_event("wiped", name=name, is_whole=True)
        shutil.rmtree("images")
        time.sleep(15)
        with self.lab.kill_processes(names[1:]):
            for name in names[1:]:
                self.lab.allow_forfeit(name)

    def inject_empty_disks(self):
        """The workers return as new nodes, and the operator compensates what their earlier nodes hold."""
        with self.lab.kill_processes(names := self.random.sample(WORKERS, 3)), self.lab.kill_commands():
            for name in names:
                replace_contents(get_directory(name))
                self.lab.record_event("wiped", name=name, is_whole=True)
        self.lab.wait_for_steps(3)
        for name in (*names, names[0]):
            self.lab.run_command(f"admin compensate lab --account {name} --reason disk")
        rows = map(json.loads, self.lab.require_command("ledger export lab --format jsonl").splitlines())
        for row in (row for row in rows if row["void"] and row["account"] in WORKERS):
            self.lab.run_command(f"admin compensate lab --node {row['node_id']} --reason forfeit")

    def inject_lost_coordinator(self):
        index = self.random.randrange(len(COORDINATORS))
        with self.lab.kill_processes(list_processes([name := COORDINATORS[index]])):
            replace_contents(get_directory(name))
            self.lab.record_event("wiped", name=name)
            options = f"--index {index} --output-directory replacement"
            self.lab.require_command(f"admin replace-coordinator lab/{COORDINATORS[index - 1]} {options}")
            replace_contents(get_directory(name), Path("replacement"))
            shutil.rmtree("replacement")
        self.lab.require_command(f"ledger export 127.0.0.1:{7400 + 10 * index} --format jsonl")

    def inject_damaged_objects(self):
        """One bit changes in a tenth of the objects of a running coordinator."""
        name = self.random.choice(COORDINATORS)
        for path in Path("lab", name, "store/objects").rglob("*"):
            if random.random() < 0.1:
                with suppress(OSError), path.open("r+b") as file:
                    os.pwrite(file.fileno(), bytes([file.read(1)[0] ^ 1]), 0)
        self.lab.record_event("wiped", name=name)

    def inject_bucket_crash(self):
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

    def inject_overturn(self):
        rows = map(json.loads, self.lab.require_command("ledger export lab --format jsonl").splitlines())
        if node_ids := [row["node_id"] for row in rows if row["is_flagged"]]:
            self.lab.run_command(f"admin overturn lab {random.choice(node_ids)}")

    def inject_restore(self):
        """The backup is old and the lab still runs, so the restore must find its latest store and fence it."""
        self.lab.require_command("admin backup lab --output-directory backup")
        self.lab.wait_for_steps(3)
        self.lab.require_command("admin restore backup run.toml --output-directory new-lab --yes")
        self.sleep_randomly()
        with self.lab.kill_processes(list_processes(LAB_MACHINES)), self.lab.kill_commands():
            for name in (*LAB_MACHINES, "admin"):
                detach_disk(get_directory(name))
            for name in LAB_MACHINES:
                shutil.copy(get_directory(name) / EVENTS_NAME, Path("new-lab", name))
            shutil.rmtree("lab")
            Path("new-lab").rename("lab")
            self.lab.attach_lab()
        self.lab.start_portal()

    def update_workers(self, inject_fault):
        if not self.versions:
            return
        version, lab = self.versions.pop(0), self.lab
        directory = shutil.copytree(lab.builds_directory / version, version)
        lab.require_command(f"admin release lab {directory} --key release-key --spread-minutes 1")
        shutil.rmtree(directory)
        lab.record_event("update_started", step=lab.get_step(), is_calm=not inject_fault)
        if inject_fault:
            lab.wait_until(lambda: any(Path("workers").glob("*/program/builds/staging-*")), "a download")
            inject_fault()
            lab.wait_until(lambda: version in lab.get_status()["release_counts"], "a switch", UPDATE_TIMEOUT_S)
            inject_fault()

        def is_updated():
            return lab.get_status()["release_counts"].get(version) == len(WORKERS)

        lab.wait_until(is_updated, f"all workers on {version}", UPDATE_TIMEOUT_S)
        lab.record_event("update_ended", step=lab.get_step())

    def inject_worker_update(self):
        self.update_workers(None)

    def inject_interrupted_worker_update(self):
        self.update_workers(self.inject_total_power_loss)

    def inject_faults(self, names):
        for index, name in enumerate(names):
            if index % 2 == 0:
                self.start_cheater()
            self.lab.print_progress(name)
            self.lab.record_event("fault", name=name)
            getattr(self, f"inject_{name}")()
            self.lab.wait_for_steps(2)
            if index % 4 == 0:
                self.lab.close_period(f"--from-step 2 --to-step {self.lab.get_step() - 1}")


FAULT_NAMES = [name[7:] for name in vars(Faults) if name.startswith("inject_") and name != "inject_faults"]
