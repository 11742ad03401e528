"""Judges the replies that lab.py recorded: against each other in real time, and against the final log and ledger."""

import json
import re
from collections import Counter


class ClientRules:
    def __init__(self, observations, findings, log):
        self.observations, self.commands, self.log = observations, observations.list_events("command"), log
        self.require, self.counts = findings.require, findings.counts

    def list_replies(self, prefix):
        return [event for event in self.commands if event["command"].startswith(prefix) and not event["exit_status"]]

    def check_ledgers(self, balances):
        """An export that starts after another has returned must not show less final credit, on any coordinator."""
        exports, last_credit = [], Counter({row["node_id"]: row["final"] for row in balances})
        for event in self.list_replies("ledger export 127"):
            credit = Counter({row["node_id"]: row["final"] for row in map(json.loads, event["stdout"].splitlines())})
            is_current = all(earlier <= credit for end_time, earlier in exports if end_time < event["start_time"])
            self.require(is_current and credit <= last_credit, "promise 4: final credit fell", event["time"])
            exports.append((event["time"], credit))
        self.counts["polled ledgers"] = len(exports)
        for event in self.list_replies("volunteer ledger"):
            if match := re.search(r"node (\d+) .*: ([\d,]+) final", event["stdout"]):
                node_id, final = int(match[1]), int(match[2].replace(",", ""))
                earlier = max((credit[node_id] for end, credit in exports if end < event["start_time"]), default=0)
                rule = "promise 4: a volunteer saw other final credit than the operator"
                self.require(earlier <= final <= last_credit[node_id], rule, event["time"], node_id)
                self.counts["polled ledgers of volunteers"] += 1

    def check_held_credit(self, balances):
        """No crash or power loss may cost a worker the evidence of a check. Each ran until the lab let it exit."""
        lost_names = {event["name"] for event in self.observations.list_events("wiped") if event.get("is_whole")}
        for row in balances if self.commands else ():
            if self.observations.is_honest(row["node_id"]) and row["account"] not in lost_names:
                self.require(not row["pending"], "rule 1: an intact honest worker ends with pending credit", row)

    def check_statuses(self):
        statuses = []
        for event in self.list_replies("status"):
            status = json.loads(event["stdout"])
            self.require(status["step"] <= self.log.step, "promise 1: the log lost a reported step", status["step"])
            earlier_step = max((step for end_time, step in statuses if end_time < event["start_time"]), default=-1)
            self.counts["outdated statuses marked as current"] += status["is_current"] and status["step"] < earlier_step
            statuses.append((event["time"], status["step"]))
        self.counts["polled statuses"] = len(statuses)

    def check_models(self):
        digests = {}
        for event in self.list_replies("export"):
            step = int(re.search(r"step ([\d,]+)", event["stdout"])[1].replace(",", ""))
            self.require(step <= self.log.step, "promise 1: the log lost an exported step", step)
            is_same = digests.setdefault(step, event["digest"]) == event["digest"]
            self.require(is_same, "promise 5: two exports of a step differ", step)
            self.counts["exported models"] += 1

    def check_commands(self, balances):
        self.check_ledgers(balances)
        self.check_held_credit(balances)
        self.check_statuses()
        self.check_models()
        sent_count = sum(event["command"].startswith("admin rollback") for event in self.commands)
        is_once = len(self.list_replies("admin rollback")) <= self.counts["rollbacks"] <= sent_count
        self.require(is_once or not self.commands, "a rollback was lost or repeated", self.counts["rollbacks"])
        for event in self.commands:
            self.require("Traceback" not in event["stderr"], "a command printed a traceback", event["command"])
            is_check = event["command"].startswith("check")
            self.require(not is_check or not event["exit_status"], "`swarmpipe check` failed", event["stdout"])
        self.counts["commands that failed"] = sum(bool(event["exit_status"]) for event in self.commands)
