"""A made-up run in the directories of a real lab, with an operator who pays consecutive periods."""

import contextlib
import json
import shutil
import time
from collections import Counter

import numpy as np

from swarmpipe.coordinator.leader.decisions import Leader
from swarmpipe.data.dataset import Dataset
from swarmpipe.ledger.unverified import compute_compensation
from swarmpipe.model.layout import create_layout
from swarmpipe.replication.checkpoints import Checkpoints, get_checkpoint_directory
from swarmpipe.replication.saved_weights import SavedWeights
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import load_state
from swarmpipe.storage.archive import Archive
from tests.cli.commands import capture_command, run_command
from tests.cli.deployment import reserve_ports
from tests.ledger.run_log import RunLog

NODE_IDS = (100, 101, 102, 103)
SETTINGS = {
    "snapshot_steps": 1,
    "audit_rate": 1.0,
    "holding_steps": 3,
    "step_interval_s": 1e-5,
}  # A restore skips by time.
SETTINGS |= {"width": 16, "head_width": 16, "feed_forward_width": 32}


class PayingLab(RunLog, contextlib.ExitStack):
    """Every step has the same weights. No process runs, and no other test can bind the lab's ports."""

    def __init__(self, root, dataset):
        contextlib.ExitStack.__init__(self)
        self.root, self.run_path, self.port = root, root / "run.toml", reserve_ports(self)
        self.paid_step, self.payouts, self._output_count = -1, Counter(), 0
        addresses = f"--coordinator=127.0.0.1:{self.port}", f"--referee=127.0.0.1:{self.port + 4}"
        run_command("init", self.run_path, "--dataset", dataset, "--model=tiny", "--stage-count=2", *addresses)
        run_command("init", self.run_path, "--output-directory", root / "lab")
        RunLog.__init__(self, root / "lab", list("abcd"), Dataset.open(str(dataset)).digest, **SETTINGS)
        self.callback(lambda: self.archive.close())

    @property
    def coordinator_directory(self):
        return self.directory / "coordinator-0"

    def create_weights(self, stage_index, step):
        saved = SavedWeights(create_layout(self.config, stage_index))
        saved.reset(step, np.ones(saved.layout.parameter_count, np.float32))
        return saved

    def save_step(self, *work, **fields):
        roots = [self.create_weights(index, 0).root for index in range(2)]
        super().save_step(*work, weights_roots=roots, **{"unix_time": time.time()} | fields)

    def save_work(self, hop_count=2):
        self.save_step(*(self.create_work(n, [hop_count]) for n in NODE_IDS if n not in self.state.flags))

    def overturn_flag(self, node_id):
        self.append_entry(entries.FlagOverturned(node_id, time.time()))

    def compensate_all(self):
        if totals := compute_compensation(self.state, NODE_IDS, [], omits_uncertain=True):
            self.append_entry(entries.CreditCompensated(totals, "outage", time.time(), omits_uncertain=True))

    def finish_run(self):
        if not self.state.has_training_ended:
            self.append_entry(entries.TrainingEnded())
        self.append_entry(entries.FinishRequested(is_forced=True))
        entry, _ = Leader(self.state, {}, 0.0).propose_entry(0.0, time.time())
        assert isinstance(entry, entries.RunFinished)
        self.append_entry(entry)

    def create_output_path(self, name):
        self._output_count += 1
        return self.root / f"{name}-{self._output_count}"

    def write_backup(self, path=None):
        """The lab's directory is the backup's origin."""
        shutil.rmtree(self.directory / "admin", ignore_errors=True)  # With it, the command would dial the lab.
        for index in range(2):
            saved = self.create_weights(index, self.state.step)
            Checkpoints(get_checkpoint_directory(self.directory / "referee", index), saved.layout).put_snapshot(saved)
        run_command(
            "admin", "backup", self.directory, "--output-directory", path := path or self.create_output_path("backup")
        )
        return path

    def get_restore_command(self, backup, *options):
        return [
            "admin",
            "restore",
            backup,
            self.run_path,
            *options,
            "--output-directory",
            self.create_output_path("lab"),
        ]

    def restore_backup(self, backup, *options):
        """Continue in the new lab, and return the command's output."""
        output = run_command(*(command := self.get_restore_command(backup, *options)))
        self.archive.close()
        self.directory = command[-1]
        (self.coordinator_directory / "restored").unlink()  # as at the coordinator's first start
        self.archive = Archive(self.coordinator_directory / "archive.sqlite")
        self.state = load_state(self.archive)
        return output

    def export_rows(self, *options):
        """Return None if the export is refused."""
        exit_status, output, _ = capture_command(
            "ledger", "export", self.coordinator_directory, "--format=jsonl", *options
        )
        return None if exit_status else [json.loads(line) for line in output.splitlines()]

    def pay_period(self, last_step):
        """Pay the steps after paid_step up to last_step, and return their rows, or None if the export is refused."""
        rows = self.export_rows("--from-step", self.paid_step + 1, "--to-step", last_step)
        if rows is not None:
            self.paid_step = last_step
            self.payouts.update({row["node_id"]: row["payable"] + row["compensation"] for row in rows})
        return rows

    def pay_finished_run(self):
        rows = self.export_rows("--from-step", self.paid_step + 1)
        self.payouts.update({row["node_id"]: row["payable"] + row["compensation"] for row in rows})

    def sum_owed_credit(self):
        return Counter({row["node_id"]: row["final"] + row["compensation"] for row in self.export_rows()})
