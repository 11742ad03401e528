"""Judges rules 2 and 5 of the trust boundary by their outcomes: sampling, escrow, and what forging gained."""

import math
from collections import Counter, defaultdict

DETERRENCE_FACTOR = 2
FALSE_ALARM_PROBABILITY = 1e-6  # for each node


class IncentiveRules:
    def __init__(self, observations, findings, log):
        self.observations, self.log = observations, log
        self.require, self.counts = findings.require, findings.counts

    def check_sampling(self):
        """Whatever a node reports and however often it restarts, its updates are sampled at audit_rate or more."""
        samples, rate = defaultdict(list), min(self.log.audit_rates)
        for update in self.log.updates:
            samples[update.node_id].append(update.is_sampled)
        for node_id, values in samples.items():
            expected, actual = rate * len(values), sum(values)
            log_bound = actual - expected + actual * math.log(expected / actual) if actual and rate else -expected
            is_plausible = actual >= expected or log_bound > math.log(FALSE_ALARM_PROBABILITY)  # Chernoff's bound
            self.require(is_plausible, "rule 2: a node is sampled below audit_rate", node_id, actual, expected)
            self.counts["saved updates"] += len(values)
            self.counts["saved updates that were sampled"] += actual

    def sum_detached_credit(self, row, amounts, pending_credit):
        """Return what detached checks hold at the transfer row, and update amounts. pending_credit precedes row."""
        entry_index = int(row["entry_index"])
        groups = self.log.detachments.get(int(row["node_id"]), ()) if self.log.is_log_complete else ()

        def sum_amounts(index):
            pairs = zip(amounts, groups, strict=False)
            return sum(amount for amount, checks in pairs if any(check.closed_index > index for check in checks))

        for checks in groups[len(amounts) :]:
            if (index := checks[0].detached_index) <= entry_index:
                amounts.append(pending_credit - sum_amounts(index))
        if row["source"] == "pending" and row["target"] != "final":  # A flag, a forfeit or a compensation takes all.
            amounts[:] = [0] * len(amounts)
        return sum_amounts(entry_index)

    def check_escrow(self, transfers):
        """transfers has the rows of `ledger export --transfers`. A working node keeps a stake behind each release."""
        pending, work_steps, log = Counter(), {}, self.log
        min_stake = DETERRENCE_FACTOR / max(log.audit_rates) if all(log.audit_rates) else 0
        for update in log.updates:
            if update.price:
                work_steps.setdefault(update.node_id, []).append(update.step)
        detached_amounts = defaultdict(list)  # by node id, like log.detachments
        for row in transfers:
            node_id, credit, step = int(row["node_id"]), int(row["credit"]), int(row["step"])
            detached_credit = self.sum_detached_credit(row, detached_amounts[node_id], pending[node_id])
            pending[node_id] += credit * ((row["target"] == "pending") - (row["source"] == "pending"))
            self.require(row["source"] != "final" and pending[node_id] >= 0, "promise 4: a transfer is invalid", row)
            is_released = row["target"] == "final" and pending[node_id] < detached_credit
            self.require(not is_released, "rule 6: detached credit is final behind a check that never passed", row)
            if row["target"] == "final" and credit and log.import_count <= int(row["entry_index"]) < log.finish_index:
                is_working = any(log.is_holding(other, step) for other in work_steps.get(node_id, ()))
                self.counts["releases of credit to working nodes"] += is_working
                if is_working and pending[node_id] - detached_credit < min_stake:
                    self.require(False, "rule 5: credit is final without a stake behind it", row, pending[node_id])
