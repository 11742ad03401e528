"""Judges the exported ledger by the log, and by what the cheaters really forged."""

from collections import Counter, defaultdict
from operator import itemgetter

from benchmarks.independent_check.log_rules import PRICE_SCALE

MAX_CARRY = 2  # Fractions of a credit carry over from one update to the next, at both ends of a state.


class LedgerRules:
    def __init__(self, observations, findings, log):
        self.observations, self.log = observations, log
        self.require, self.counts = findings.require, findings.counts
        self.is_finished = "RunFinished" in log.entry_types
        self.checks = defaultdict(list)  # by node id and sequence
        self.open_checks = defaultdict(list)  # by node id
        for check in log.checks.values():
            self.checks[check.node_id, check.sequence].append(check)
            if check.outcome == "open" and check.node_id not in log.overturned_ids and log.is_log_complete:
                self.open_checks[check.node_id].append(check)
        self.hop_counts = Counter()  # by update and state
        self.credits = defaultdict(Counter)  # by strategy, or None for honest nodes

    def check_hops(self, rows):
        """rows has the columns of `ledger export --hops`, and then its rows."""
        columns, hops, forged_hops = next(rows), self.log.hops, self.log.forged_hops
        get_fields = itemgetter(*map(columns.index, ("batch_id", "stage_index", "node_id", "step", "credit", "state")))
        get_position = itemgetter(*map(columns.index, ("dataset_index", "epoch", "batch_index")))
        row_masks, batch_ids = defaultdict(int), {}
        for row in rows:
            batch_id, stage_index, node_id, step, credit, state = get_fields(row)
            batch_id, stage_index = int(batch_id), int(stage_index)
            update = hops[batch_id][stage_index] if batch_id in hops else None
            if not update or update.price is None or (update.node_id, update.step) != (int(node_id), int(step)):
                self.require(False, "promise 4: a credited hop is not saved", row)
                continue
            if not (mask := row_masks[batch_id]) and all(position := get_position(row)):
                self.require(batch_ids.setdefault(position, batch_id) == batch_id, "promise 3: data repeats", position)
            if mask >> stage_index & 1:
                self.require(False, "promise 4: a hop is credited twice", row)
            row_masks[batch_id] = mask | 1 << stage_index
            if abs(float(credit) * PRICE_SCALE - update.price) > 1.5:
                self.require(False, "promise 4: a hop has a wrong price", row, update.price)
            self.hop_counts[update, state] += 1
            if value := forged_hops.get((batch_id, stage_index)):
                self.check_forgery(update, value, state)

    def check_forgery(self, update, value, state):
        node_id = update.node_id
        self.credits[self.observations.get_strategy(node_id)][f"forged {state}"] += update.price / PRICE_SCALE
        if value == "contribution":  # Its updates are true, so their checks pass.
            return
        for check in self.checks.get((node_id, update.sequence), ()):
            is_colluding = check.auditor_ids and all(map(self.observations.get_strategy, check.auditor_ids))
            if check.outcome == "passed" and is_colluding:
                self.counts[f"forged hops that only cheaters passed: {state}"] += 1
            else:
                self.require(check.outcome != "passed", "promise 4: a forged hop passed an honest audit", value, update)

    def check_update(self, update, state):
        log, node_id = self.log, update.node_id
        holds = [check for check in self.open_checks.get(node_id, ()) if update.entry_index < check.detached_index]
        if state == "final":
            checks = self.checks.get((node_id, update.sequence), ())
            is_passed = all(check.outcome == "passed" for check in checks) and (checks or not update.is_sampled)
            self.require(is_passed, "promise 4: credit is final without its audit", update)
            is_held = any(check.entry_index <= update.entry_index for check in holds)
            self.require(not is_held, "rule 6: credit is final behind a check that never passed", update)
            is_detected = node_id in log.flags and log.flags[node_id][4] == update.sequence
            self.require(not is_detected, "promise 4: a detected forgery has final credit", update)
            is_late = node_id in log.flagged_ids and update.step >= log.flag_steps[node_id]
            self.require(not is_late, "promise 4: the last step of a flagged node has final credit", update)
        elif state == "pending":
            self.require(node_id not in log.flagged_ids, "promise 4: a flagged node has pending credit", update)
            has_check = holds or not log.is_log_complete
            self.require(has_check or not self.is_finished, "rule 6: credit is pending without a check", update)
        elif state == "void":
            is_excused = node_id in log.forfeited_ids or not self.observations.is_honest(node_id)
            self.require(is_excused, "rule 1: honest credit is void", update)

    def check_balances(self, balances):
        """balances has the rows of `ledger export`. No name of credit may add to what the log's work earned."""
        earned, final, exported = Counter(), Counter(), Counter()
        for (update, state), hop_count in self.hop_counts.items():
            self.check_update(update, state)
            exported[update] += hop_count
            credit = hop_count * update.price / PRICE_SCALE
            earned[update.node_id] += credit
            final[update.node_id] += credit * (state == "final")
            self.credits[self.observations.get_strategy(update.node_id)][state] += credit
        for update in self.log.updates:
            is_exported = update.price is None or exported[update] >= update.hop_count
            self.require(is_exported, "rule 1: a saved hop has no credit", update)
            self.counts["saved hops"] += update.hop_count
            self.counts["saved hops refused as undelivered"] += update.hop_count * (update.price is None)
        for row in balances:
            node_id, total = row["node_id"], row["final"] + row["pending"] + row["void"]
            expected = earned.pop(node_id, 0) + self.log.audit_amounts[node_id] / PRICE_SCALE
            is_earned = expected - MAX_CARRY - row["compensation"] <= total <= expected + MAX_CARRY
            is_earned &= bool(row["void"]) or total + row["compensation"] <= expected + MAX_CARRY
            self.require(is_earned, "promise 4: a balance differs from the work in the log", row, expected)
            is_summed = abs(row["final_hops"] - final[node_id]) <= MAX_CARRY
            self.require(is_summed, "promise 4: final credit differs from its hops", row, final[node_id])
            if self.observations.is_honest(node_id):
                self.require(not row["void"] or node_id in self.log.forfeited_ids, "rule 1: honest credit is void", row)
                self.counts["honest nodes with held credit"] += bool(row["held"])
                self.counts["refusals of honest hops, which may be repeated and paid"] += row["refused"]
        self.require(not earned, "rule 1: a node with saved hops has no balance", *earned)

    def count_unpaid_hops(self):
        """Count the traced batches that an honest node computed, except those that the last step left in flight."""
        events = self.observations.list_events("update_started"), self.observations.list_events("update_ended")
        calm_steps = {n for a, b in zip(*events, strict=True) if a["is_calm"] for n in range(a["step"], b["step"] - 2)}
        max_lease_step = self.log.step - self.log.max_staleness - 1
        for (batch_id, node_id), rows in self.observations.hops.items():
            row = next((row for row in rows if row.backward_step is not None), None)
            if row and rows[-1].lease_step <= max_lease_step and self.observations.is_honest(node_id):
                update = self.log.hops[batch_id][row.stage] if batch_id in self.log.hops else None
                is_paid = update and update.node_id == node_id and update.price is not None
                self.counts["traced honest hops: " + ("paid" if is_paid else "computed, and never paid")] += 1
                if row.lease_step in calm_steps:
                    self.counts["of those, in a calm update of the workers: " + ("paid" if is_paid else "unpaid")] += 1
