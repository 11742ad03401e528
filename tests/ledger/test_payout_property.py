"""Random operations, across the labs that continue one run, never change a paid period and never pay twice."""

import random
import shutil
from collections import Counter

import pytest

from swarmpipe.ledger.unverified import list_unverified_rows
from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import Replay, create_rollback
from tests.ledger.paying_lab import NODE_IDS
from tests.ledger.run_log import complete_check

OPERATION_COUNT = 60
FINISH_INDEX = 48  # The operations from this one on can end the run.


class RandomOperator:
    """Its records do not come from the ledger: the hops that it has caused, and the exports that it has paid."""

    def __init__(self, lab, seed):
        self.lab, self.random = lab, random.Random(seed)
        self.earned = Counter(dict.fromkeys(NODE_IDS, 4))
        self.paid_hops = set()
        self.paid_periods = []  # the first and last step and the rows of those that the present log contains
        self.backups = []
        self.has_lost_log = False

    def list_final_hops(self, last_step):
        rows = self.lab.export_rows("--hops", "--to-step", last_step)
        return {
            (row["step"], row["node_id"], row["sequence"], row["batch_index"])
            for row in rows
            if row["state"] == "final"
        }

    def save_step(self):
        lab, state = self.lab, self.lab.state
        if state.rollback:
            lab.save_step()
        elif not state.stop_reason and not state.has_last_step:
            node_ids = [node_id for node_id in NODE_IDS if node_id not in state.flags and self.random.random() < 0.3]
            self.earned.update(dict.fromkeys(node_ids, 2))
            lab.save_step(*(lab.create_work(node_id, [2]) for node_id in node_ids))

    def close_audit(self):
        if self.lab.state.phase != "finished":
            node_id, outcome = self.random.choice(NODE_IDS), self.random.choice(["passed", "unverified", "expired"])
            self.lab.record_checks(*complete_check(node_id, self.lab.state.get_resolved_sequence(node_id), outcome))

    def toggle_pause(self):
        if not self.lab.state.has_training_ended:
            self.lab.append_entry(entries.PauseChanged(not self.lab.state.is_paused and self.random.random() < 0.5))

    def request_rollback(self):
        if not self.lab.state.has_training_ended:
            self.lab.append_entry(create_rollback(self.lab.archive, 1))

    def toggle_flag(self):
        if (node_id := self.random.choice(NODE_IDS[:2])) in self.lab.state.flags:
            self.lab.overturn_flag(node_id)
        elif self.lab.state.phase != "finished":
            self.lab.flag_node(node_id)

    def compensate_all(self):
        self.lab.compensate_all()

    def save_snapshot(self):
        Replay(self.lab.archive).save_snapshot()

    def write_backup(self):
        if self.lab.state.phase != "finished" and not self.lab.state.rollback:
            self.backups.append(self.lab.write_backup())

    def restore_backup(self):
        """The log of the present lab survives or not. The directories of former labs remain, with outdated logs."""
        lab = self.lab
        if not self.backups:
            return
        backup = self.backups[-1]
        if lab.state.phase != "finished" and self.random.random() < 0.4:
            lab.restore_backup(backup, "--log", lab.directory)
            return
        shutil.rmtree(lab.coordinator_directory)
        lab.restore_backup(backup)
        self.has_lost_log = True
        self.paid_periods = [item for item in self.paid_periods if item[1] < lab.state.step]

    def pay_period(self):
        lab, first_step = self.lab, self.lab.paid_step + 1
        last_step = self.random.choice(
            [lab.state.step, lab.state.step, lab.state.step - 1, lab.state.next_step, first_step]
        )
        if last_step >= first_step and (rows := lab.pay_period(last_step)) is not None:
            self.paid_periods.append((first_step, last_step, rows))
            assert all(row["payable"] >= 0 and row["compensation"] >= 0 for row in rows)
            new_hops = self.list_final_hops(last_step) - self.paid_hops
            assert Counter(hop[1] for hop in new_hops) == Counter({row["node_id"]: row["payable"] for row in rows})
            self.paid_hops |= new_hops

    def advance_finish(self):
        state = self.lab.state
        if state.phase == "training" and not state.rollback:
            self.lab.append_entry(entries.FinishRequested())
        elif state.phase == "finishing" and not state.rollback:
            self.lab.append_entry(entries.TrainingEnded())
        elif state.phase == "settling":
            self.lab.finish_run()

    def check_payouts(self):
        assert self.lab.payouts <= self.earned
        for first_step, last_step, rows in self.paid_periods[-2:]:
            assert self.lab.export_rows("--from-step", first_step, "--to-step", last_step) == rows


@pytest.mark.parametrize("seed", range(12))
def test_consecutive_periods_pay_each_credit_once(lab, seed):
    operator = RandomOperator(lab, seed)
    weights = {
        "save_step": 10,
        "pay_period": 5,
        "toggle_flag": 3,
        "close_audit": 2,
        "compensate_all": 3,
        "write_backup": 2,
    }
    weights |= {"toggle_pause": 1, "request_rollback": 0.5, "save_snapshot": 1, "restore_backup": seed % 3}
    for index in range(OPERATION_COUNT):
        weights["advance_finish"] = 15 * (index >= FINISH_INDEX)
        (name,) = operator.random.choices(list(weights), list(weights.values()))
        getattr(operator, name)()
        operator.check_payouts()
    while lab.state.phase != "finished":
        operator.save_step()
        operator.advance_finish()
    lab.compensate_all()
    lab.pay_finished_run()
    operator.check_payouts()
    owed = lab.sum_owed_credit()
    if not operator.has_lost_log:
        assert lab.payouts == owed
    uncertain = Counter({row.node_id: row.uncertain for row in list_unverified_rows(lab.state)})
    assert owed <= lab.payouts and (operator.has_lost_log or not uncertain.total())
