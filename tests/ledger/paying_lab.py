"""A made-up run whose leader's rules answer the operator's commands, without any process."""

import asyncio
import csv
import json
import time
from collections import Counter
from types import SimpleNamespace

from swarmpipe.coordinator.leader.entry_size import find_size_rejection
from swarmpipe.coordinator.leader.operator_rules import find_operator_rejection
from swarmpipe.runlog import entries
from swarmpipe.runtime.errors import UserError
from tests.cli.commands import capture_command, run_command
from tests.ledger.run_log import RunLog, open_check
from tests.store.memory import MemoryStore

NODE_IDS = (100, 101, 102, 103)


def read_csv(path):
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


class PayingLab(RunLog):
    def __init__(self, directory, monkeypatch, accounts="abcd", **config_values):
        super().__init__(directory, list(accounts), **{"audit_rate": 1.0, "holding_steps": 3} | config_values)
        self.paid_step, self.payouts, self._output_count = -1, Counter(), 0
        self.store = MemoryStore()
        self.before_commit = self.after_commit = lambda entry: None  # for injected faults
        live = SimpleNamespace(execute=lambda operation: asyncio.run(operation(self)))
        self.location = SimpleNamespace(
            name="lab:1", live=live, archive_paths=[], require_live=lambda: live, open_archive=lambda **_: self.archive
        )
        monkeypatch.setattr("swarmpipe.cli.ledger.get_run_location", lambda _: self.location)

    async def commit_entry(self, entry):
        await asyncio.to_thread(self.before_commit, entry)
        if rejection := find_operator_rejection(self.state, entry, False) or find_size_rejection(entry):
            raise UserError(rejection)
        self.append_entry(entry)
        self.after_commit(entry)

    def save_step(self, *work, **fields):
        super().save_step(*work, **{"unix_time": time.time()} | fields)

    def save_work(self, hop_count=2):
        self.save_step(*(self.create_work(n, [hop_count]) for n in NODE_IDS if n not in self.state.flags))

    def hold_credit(self, node_id):
        """Open a check of the node's latest update, which is overdue."""
        opened = open_check(node_id, self.state.get_resolved_sequence(node_id), self.state.step)
        self.record_checks(opened, entries.CheckProgress(opened.check_id, node_id, b"", is_held=True))

    def overturn_flag(self, node_id):
        self.append_entry(entries.FlagOverturned(node_id, time.time()))

    def compensate(self, *options):
        return capture_command("admin", "compensate", "lab:1", "--reason=outage", *options or ["--all"])[0] == 0

    def finish_run(self):
        if not self.state.has_training_ended:
            self.append_entry(entries.TrainingEnded())
        self.append_entry(entries.RunFinished())

    def create_output_path(self):
        self._output_count += 1
        return self.directory / f"payout-{self._output_count}.csv"

    def get_payout_command(self, budget="100", *options, path=None):
        output = path or self.create_output_path()
        return ["ledger", "payout", "lab:1", f"--budget={budget}", "--currency=USD", *options, "--output", output]

    def pay_budget(self, budget="100", *options):
        """Return the credit and the amount of each account that is paid."""
        run_command(*(command := self.get_payout_command(budget, *options)))
        rows = read_csv(command[-1])
        self.payout_path = command[-1]
        return {row["account"]: (int(row["credit"]), row["amount"]) for row in rows if float(row["amount"])}

    def export_rows(self, *options):
        """Return None if the export is refused."""
        exit_status, output, _ = capture_command("ledger", "export", "lab:1", "--format=jsonl", *options)
        return None if exit_status else [json.loads(line) for line in output.splitlines()]

    def pay_period(self, last_step):
        """Add up the steps after paid_step up to last_step, and return their rows, or None if the export is refused."""
        rows = self.export_rows("--from-step", self.paid_step + 1, "--to-step", last_step)
        if rows is not None:
            self.paid_step = last_step
            self.payouts.update({row["node_id"]: row["payable"] + row["compensation"] for row in rows})
        return rows

    def sum_owed_credit(self):
        return Counter({row["node_id"]: row["final"] + row["compensation"] for row in self.export_rows()})
