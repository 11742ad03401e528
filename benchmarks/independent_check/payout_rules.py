"""Judges the files that the operators received, by the ledgers that they exported. It reads no log."""

import csv
import json
from collections import Counter, namedtuple
from decimal import Decimal

CENTS = 100
LAB_ACCOUNT = "lab"
Row = namedtuple("Row", "credit amount total_credit total_amount")


def sum_earned_credit(stdout, column="final"):
    credits = Counter()
    for row in map(json.loads, stdout.splitlines()):
        credits[row["account"]] += row[column] + row["compensation"]
    return credits


def parse_payout(text):
    """Return the number and the rows by account, with amounts in cents. A file without rows has no number."""
    number, rows = None, {}
    for row in csv.DictReader(text.splitlines()):
        amount, total_amount = (int(CENTS * Decimal(row[name])) for name in ("amount", "total_amount"))
        rows[row["account"]] = Row(int(row["credit"]), amount, int(row["total_credit"]), total_amount)
        number = int(row["payout"])
    return number, rows


class PayoutRules:
    def __init__(self, observations, findings):
        self.observations, self.require, self.counts = observations, findings.require, findings.counts
        self.replies = [event for event in observations.list_events("command") if not event["exit_status"]]
        self.loss_time = next((event["time"] for event in observations.list_events("store_lost")), float("inf"))
        self.exports = [
            (event["start_time"], event["time"], sum_earned_credit(event["stdout"]))
            for event in self.replies
            if event["command"].startswith("ledger export") and len(event["command"].split()) == 5  # without a period
        ]

    def check_periods(self):
        """A later release may add columns."""
        first_rows = {}
        for event in self.replies:
            if "--to-step" in event["command"] or "--before" in event["command"]:
                rows = list(map(json.loads, event["stdout"].splitlines()))
                expected = first_rows.setdefault(event["command"], rows)
                is_same = len(rows) == len(expected) and all(
                    old.items() <= new.items() for old, new in zip(expected, rows, strict=True)
                )
                self.require(is_same, "payouts: a closed period changed", event["command"], event["time"])
                self.counts["repeated exports of closed periods"] += rows is not expected

    def list_payouts(self):
        """Return the first event of each payout, by number."""
        payouts = {}
        for event in self.observations.list_events("payout_file"):
            self.require("refused" not in event["path"], "payouts: one did not ask what was paid before", event["time"])
            if number := parse_payout(event["text"])[0]:
                first = payouts.setdefault(number, event)
                self.require(first["text"] == event["text"], "payouts: a number has two contents", number)
                is_same_command = "budget" not in event or first["path"] == event["path"]
                self.require(is_same_command, "payouts: two commands got one number", number)
        return sorted(payouts.items())

    def check_amounts(self, number, event, rows):
        budget, paid_rows = CENTS * event["budget"], [row for row in rows.values() if row.credit or row.amount]
        self.require(sum(row.amount for row in paid_rows) <= budget, "payouts: amounts exceed the budget", number)
        self.require(all(row.amount >= CENTS * event["minimum"] for row in paid_rows), "payouts: below minimum", number)
        if paid_rows and not event["minimum"]:
            total_credit = sum(row.credit for row in paid_rows) or 1
            is_equal = all(row.amount == budget * row.credit // total_credit for row in paid_rows)
            self.require(is_equal, "payouts: credits get unequal shares", number)

    def check_credit(self, number, event, rows, paid_credits):
        """paid_credits includes this payout."""
        for start_time, end_time, earned in self.exports:
            if (start_time > self.loss_time) != (event["time"] > self.loss_time):
                continue
            if start_time > event["time"]:
                is_earned = all(paid_credits[name] <= earned[name] for name, row in rows.items() if row.credit)
                self.require(is_earned, "payouts: credit was paid twice, or before it was final", number, start_time)
            elif end_time < event["start_time"] and not event["minimum"]:
                self.require(earned <= paid_credits, "payouts: final credit was omitted", number, earned - paid_credits)

    def check_payouts(self):
        paid_credits, paid_amounts, last_number, credits_at_loss = Counter(), Counter(), 0, Counter()
        for event in self.observations.list_events("period_paid"):
            reply = next(reply for reply in self.replies if reply["command"] == event["command"])
            paid_credits += sum_earned_credit(reply["stdout"], "payable")
            self.counts["credits paid from a period of the previous release"] = paid_credits.total()
        for number, event in self.list_payouts():
            rows = parse_payout(event["text"])[1]
            self.require(not last_number or number == last_number + 1, "payouts: a file never arrived", number - 1)
            self.require(LAB_ACCOUNT not in rows, "payouts: the lab pays itself", number)
            for name, row in rows.items():
                paid_credits[name] += row.credit
                paid_amounts[name] += row.amount
                is_summed = (paid_credits[name], paid_amounts[name]) == (row.total_credit, row.total_amount)
                self.require(is_summed, "payouts: a total differs from the payments", number, name, row)
            self.check_amounts(number, event, rows)
            self.check_credit(number, event, rows, paid_credits)
            last_number, credits_at_loss = number, +paid_credits if event["time"] < self.loss_time else credits_at_loss
            self.counts["payouts"] += 1
        for event in self.observations.list_events("all_paid")[-1:]:
            expected = sum_earned_credit(event["stdout"])
            if event["time"] > self.loss_time:
                self.counts["credits paid, and lost with the store"] = (credits_at_loss - expected).total()
                self.counts["credits paid after the loss of the store"] = (paid_credits - credits_at_loss).total()
                expected |= credits_at_loss
            differences = {name: paid_credits[name] - expected[name] for name in paid_credits | expected}
            self.require(paid_credits == expected, "payouts: the sum differs from the final ledger", differences)
        self.counts["credits paid"] = paid_credits.total()
        self.counts["payout commands that were killed"] = sum(
            event["command"].startswith("ledger payout") and event["exit_status"] < 0
            for event in self.observations.list_events("command")
        )

    def check_run(self):
        self.check_periods()
        self.check_payouts()
