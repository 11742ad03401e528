"""What operators were told, against the log."""

import json
from collections import Counter

from benchmarks.independent_check.recording import Findings, Recording
from swarmpipe.runlog import entries


def check_errors(recording: Recording, findings: Findings) -> None:
    for call in recording.calls:
        is_clean = call["exit_code"] is not None and "Traceback" not in call["stderr"]
        findings.require("operator: ends without a traceback", is_clean, f"{call['arguments']} {call['stderr'][-300:]}")
        if call["kind"].startswith("final_") or call["kind"] == "repeated_period":
            findings.require("operator: stopped run is readable", call["exit_code"] == 0, call["stderr"])


def check_status(recording: Recording, findings: Findings) -> None:
    previous, token_counts = {"step": -1, "flag_count": 0}, {}
    for call in recording.select_calls("status") + recording.select_calls("final_status"):
        status = json.loads(call["stdout"])
        if any("may be out of date" in reason for reason in status["pause_reasons"]):
            continue
        label = f"step={status['step']} after step={previous['step']} at {call['start']:.1f}"
        is_monotonic = status["step"] >= previous["step"] and status["flag_count"] >= previous["flag_count"]
        findings.require("operator: status never goes back", is_monotonic, label)
        is_same = token_counts.setdefault(status["step"], status["token_count"]) == status["token_count"]
        findings.require(
            "operator: status shows a logged step", is_same and status["step"] < len(recording.steps), label
        )
        previous = status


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
    step_count = None
    for entry in recording.log:
        if isinstance(entry, entries.PauseChanged):
            step_count = (step_count or 0) if entry.is_paused else None
        elif isinstance(entry, entries.StepSaved) and step_count is not None:
            step_count += 1
            findings.require("operator: pause stops after one step", step_count <= 1, f"step={entry.step}")


CHECKS = [check_errors, check_status, check_changes]
