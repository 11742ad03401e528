"""What operators were told, against the log."""

import json
from collections import Counter

from benchmarks.independent_check.recording import Findings, Recording, select_events
from swarmpipe.runlog import entries

LOG_RECOVERY_S = 10


def check_errors(recording: Recording, findings: Findings) -> None:
    for call in recording.calls:
        is_clean = call["exit_code"] is not None and "Traceback" not in call["stderr"]
        findings.require("operator: ends without a traceback", is_clean, f"{call['arguments']} {call['stderr'][-300:]}")
        if call["kind"].startswith("final_") or call["kind"] in ("repeated_period", "after_upgrade"):
            findings.require("operator: stopped run is readable", call["exit_code"] == 0, call["stderr"])


def check_status(recording: Recording, findings: Findings) -> None:
    previous, token_counts = {"step": -1, "flag_count": 0, "start": 0}, {}
    for call in recording.select_calls("status") + recording.select_calls("final_status"):
        overturn_count = sum(
            other["kind"] == "overturn" and other["start"] < call["end"] and previous["start"] < other["end"]
            for other in recording.calls
        )
        status = json.loads(call["stdout"])
        label = f"step={status['step']} after step={previous['step']} at {call['start']:.1f}"
        is_same = token_counts.setdefault(status["step"], status["token_count"]) == status["token_count"]
        is_logged = is_same and status["step"] < len(recording.steps)
        findings.require("operator: status shows a logged step", is_logged, label)
        if any("may be out of date" in reason for reason in status["pause_reasons"]):
            is_disturbed = any(
                fault["time"] < call["end"] and call["start"] < end_time + LOG_RECOVERY_S
                for fault, end_time in recording.list_disruptions()
            )
            findings.require("operator: status is out of date only near a fault", is_disturbed, label)
            continue
        min_flag_count = previous["flag_count"] - overturn_count
        is_monotonic = status["step"] >= previous["step"] and status["flag_count"] >= min_flag_count
        findings.require("operator: status never goes back", is_monotonic, label)
        previous = status | {"start": call["start"]}


def check_changes(recording: Recording, findings: Findings) -> None:
    accounts = Counter(entry.invite.account for entry in recording.log if isinstance(entry, entries.InviteCreated))
    for call in recording.select_calls("invite"):
        findings.require(
            "operator: confirmed change is logged", accounts[call["arguments"][-1]], str(call["arguments"])
        )
    rates = [entry.learning_rate for entry in recording.log if isinstance(entry, entries.LearningRateChanged)]
    confirmed = [float(call["arguments"][-1]) for call in recording.select_calls("learning_rate")]
    for rate in confirmed:
        findings.require("operator: confirmed change is logged", rate in rates, f"{rate=}")
    overturned_ids = [entry.node_id for entry in recording.log if isinstance(entry, entries.FlagOverturned)]
    for call in recording.select_calls("overturn"):
        is_logged = int(call["arguments"][-1]) in overturned_ids
        findings.require("operator: confirmed overturn is logged", is_logged, str(call["arguments"]))
    step_count = None
    for entry in recording.log:
        if isinstance(entry, entries.PauseChanged):
            step_count = (step_count or 0) if entry.is_paused else None
        elif isinstance(entry, entries.StepSaved) and step_count is not None:
            step_count += 1
            findings.require("operator: pause stops after one step", step_count <= 1, f"step={entry.step}")


def check_upgrade(recording: Recording, findings: Findings) -> None:
    """Both versions read the same steps and ledger from the directory that the previous version wrote."""
    for old, new in zip(recording.select_calls("before_upgrade"), recording.select_calls("after_upgrade"), strict=True):
        findings.require("operator: upgrade keeps the ledger", old["stdout"] == new["stdout"], str(old["arguments"]))


def check_expectations(recording: Recording, findings: Findings) -> None:
    """deployment.py evaluates these while its processes run."""
    for event in select_events(recording.history, "expectation"):
        findings.require(f"operator: {event['rule']}", event["is_met"], event["detail"])


CHECKS = [check_errors, check_status, check_changes, check_upgrade, check_expectations]
