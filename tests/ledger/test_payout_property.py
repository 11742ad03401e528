"""Random operations never change a closed period, and neither periods nor payouts pay a credit twice."""

import random
from collections import Counter

import pytest

from swarmpipe.runlog import entries
from swarmpipe.runlog.replica import Replay, create_rollback
from tests.ledger.paying_lab import NODE_IDS
from tests.ledger.run_log import check_credit_rules, close_check, create_restore

OPERATION_COUNT = 70
FINISH_INDEX = 48  # The operations from this one on can end the run.


class RandomOperator:
    """Its records do not come from the ledger: the hops that it has caused, and the files that it has paid."""

    def __init__(self, lab, seed):
        self.lab, self.random = lab, random.Random(seed)
        self.earned = Counter(dict.fromkeys(NODE_IDS, 4))
        self.paid_credits = Counter()  # by node id
        self.paid_hops = set()
        self.paid_periods = []  # the first and last step and the rows
        self.signed_ids = set()  # of the nodes with a flag or a forfeit

    def list_final_hops(self, last_step):
        rows = self.lab.export_rows("--hops", "--to-step", last_step)
        return {(row["node_id"], row["batch_id"]) for row in rows if row["state"] == "final"}

    def save_step(self):
        lab, state = self.lab, self.lab.state
        if state.rollback:
            lab.save_step()
        elif not state.stop_reason and not state.has_last_step:
            node_ids = [node_id for node_id in NODE_IDS if node_id not in state.flags and self.random.random() < 0.3]
            self.earned.update(dict.fromkeys(node_ids, 2))
            lab.save_step(*(lab.create_work(node_id, [2]) for node_id in node_ids))

    def open_check(self):
        node_id, state = self.random.choice(NODE_IDS), self.lab.state
        balance = state.ledger.get_balance(node_id)
        if state.phase != "finished" and balance.last_work_step == state.step and not balance.closed_checks:
            self.lab.hold_credit(node_id)

    def close_check(self):
        if checks := list(self.lab.state.ledger.iterate_open_checks()):
            opened, outcome = self.random.choice(checks).opened, self.random.choice(["passed", "passed", "forfeited"])
            self.lab.record_checks(close_check(opened.node_id, opened.sequence, outcome))
            self.signed_ids.update([opened.node_id] * (outcome == "forfeited"))

    def toggle_pause(self):
        if not self.lab.state.has_training_ended:
            self.lab.append_entry(entries.PauseChanged(not self.lab.state.is_paused and self.random.random() < 0.5))

    def request_rollback(self):
        if not self.lab.state.has_training_ended:
            self.lab.append_entry(create_rollback(self.lab.archive, 1))

    def toggle_flag(self):
        self.signed_ids.add(node_id := self.random.choice(NODE_IDS[:2]))
        (self.lab.overturn_flag if node_id in self.lab.state.flags else self.lab.flag_node)(node_id)

    def compensate(self):
        self.lab.compensate(self.random.choice(["--all", f"--node={self.random.choice(NODE_IDS)}"]))

    def save_snapshot(self):
        Replay(self.lab.archive).save_snapshot()

    def restore_lab(self):
        expected = self.lab.export_rows()
        self.lab.append_entry(create_restore(is_complete=True))
        assert self.lab.export_rows() == expected

    def pay_budget(self, minimum=30):
        rows = self.lab.pay_budget("100", f"--minimum={minimum}")
        self.paid_credits.update({100 + "abcd".index(account): credit for account, (credit, _) in rows.items()})

    def pay_period(self, last_step=None):
        lab, first_step = self.lab, self.lab.paid_step + 1
        last_step = last_step or self.random.choice(
            [lab.state.step, lab.state.step - 1, lab.state.step + 1, first_step]
        )
        if last_step >= first_step and (rows := lab.pay_period(last_step)) is not None:
            self.paid_periods.append((first_step, last_step, rows))
            assert all(row["payable"] >= 0 and row["compensation"] >= 0 for row in rows)
            new_hops = self.list_final_hops(last_step) - self.paid_hops
            assert Counter(hop[0] for hop in new_hops) == Counter({row["node_id"]: row["payable"] for row in rows})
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
        assert self.lab.payouts <= self.earned and self.paid_credits <= self.earned
        assert {node_id for node_id in NODE_IDS if self.lab.get_amounts(node_id)[2]} <= self.signed_ids
        for first_step, last_step, rows in self.paid_periods[-2:]:
            assert self.lab.export_rows("--from-step", first_step, "--to-step", last_step) == rows


@pytest.mark.parametrize("seed", range(12))
def test_consecutive_periods_and_payouts_pay_each_credit_once(lab, seed):
    operator = RandomOperator(lab, seed)
    weights = {"save_step": 10, "pay_period": 5, "pay_budget": 3, "toggle_flag": 3, "open_check": 8, "close_check": 2}
    weights |= {"compensate": 2, "toggle_pause": 1, "request_rollback": 0.5, "save_snapshot": 1, "restore_lab": 1}
    for index in range(OPERATION_COUNT):
        weights["advance_finish"] = 15 * (index >= FINISH_INDEX)
        (name,) = operator.random.choices(list(weights), list(weights.values()))
        getattr(operator, name)()
        operator.check_payouts()
    while lab.state.phase != "finished":
        operator.save_step()
        operator.advance_finish()
    lab.compensate()
    operator.pay_period(lab.state.period_ends.items[-1].step)
    operator.pay_budget(minimum=0)
    operator.check_payouts()
    assert lab.payouts == operator.paid_credits == lab.sum_owed_credit()
    assert all(operator.paid_credits[key] == operator.earned[key] for key in set(NODE_IDS) - operator.signed_ids)
    assert not check_credit_rules(lab)
