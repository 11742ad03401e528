"""Promise 5, and the recovery from every fault."""

import itertools
import json
import math
import statistics

from benchmarks.independent_check.durability import HOLDER_COUNT
from benchmarks.independent_check.recording import Findings, Recording, select_events

ONSET_S = 0.3  # for a fault to take effect after the testbed records it
RECOVERY_TIMEOUT_S = 30
MAX_SLOWDOWN = 3
SHUTDOWN_S = 10  # before the end, when the testbed may already be stopping workers


def check_agreement(recording: Recording, findings: Findings) -> None:
    longest = max((log for log, _ in recording.archives.values()), key=len)
    for name, (log, _) in recording.archives.items():
        findings.require("5 archives agree", log == longest[: len(log)], name)
    for index, step in enumerate(recording.steps):
        numbers = {step.entry.step} | {record.step for record in step.records}
        findings.require("5 steps are consecutive", numbers == {index}, f"{index=} {numbers=}")
    for name, events in recording.worker_events.items():
        for event in [] if recording.is_cheater(name) else select_events(events, "step_applied"):
            steps = recording.steps[event["step"] : event["step"] + 1]
            expected = [step.records[event["stage_index"]].weights_root.hex() for step in steps]
            findings.require("5 worker applied the logged step", [event["weights_root"]] == expected, f"{name} {event}")


def check_minorities(recording: Recording, findings: Findings) -> None:
    coordinators = set(recording.coordinator_events)
    for fault, end_time in recording.list_faults():
        targets = coordinators & set(fault["names"])
        if fault["action"] not in ("partition", "pause") or not targets:
            continue
        if fault["action"] == "pause":  # A process that starts during the fault was never stopped.
            starts = [event for event in select_events(recording.history, "started") if event["name"] in targets]
            end_time = min([end_time, *(event["time"] for event in starts if event["time"] > fault["time"])])
        sides = [coordinators - targets, targets if fault["action"] == "partition" else set()]
        majority = next((side for side in sides if 2 * len(side) > len(coordinators)), set())
        for name in coordinators - majority:
            proposals = select_events(recording.coordinator_events[name], "step_proposed")
            saved_steps = [
                event["step"]
                for event in proposals
                if event["step"] < len(recording.steps)
                and name == f"coordinator-{recording.steps[event['step']].leader_index}"
                and fault["time"] + ONSET_S < event["time"] < recording.save_times[event["step"]] < end_time
            ]
            findings.require("5 minority saves nothing", not saved_steps, f"{name} {fault=} {saved_steps=}")


def find_shortage_time(recording: Recording) -> float:
    """Return the time from which too few workers ran for any save until the end, or infinity."""
    running, shortage_time = set(), math.inf
    for event in recording.history:
        if event["time"] < recording.get_stop_time() - SHUTDOWN_S and event.get("name") in recording.worker_events:
            if event["event"] == "started":
                running.add(event["name"])
            elif event["event"] in ("killed", "exited"):
                running.discard(event["name"])
            is_short = len(running) < HOLDER_COUNT * recording.config.stage_count
            shortage_time = min(shortage_time, event["time"]) if is_short else math.inf
    return shortage_time


def check_recovery(recording: Recording, findings: Findings) -> None:
    """Require a step with work in every stage within RECOVERY_TIMEOUT_S, unless the run ends or a fault is active."""
    times = [recording.save_times[i] for i, step in enumerate(recording.steps) if all(r.work for r in step.records)]
    stop_time = recording.get_stop_time()
    faults = recording.list_faults()
    last_step = len(recording.steps) - 1
    stage_indices = range(recording.config.stage_count)
    if any(len(recording.list_wiped_hosts(last_step, index)) >= HOLDER_COUNT for index in stage_indices):
        stop_time = recording.save_times[last_step]
        statuses = [json.loads(call["stdout"]) for call in recording.select_calls("status")]
        is_explained = any(f"no holder of step {last_step}" in str(status["pause_reasons"]) for status in statuses)
        findings.require("1 run without a copy pauses and says why", is_explained, str(statuses[-1]["pause_reasons"]))
    if (shortage_time := find_shortage_time(recording)) < stop_time:
        stop_time, reasons = shortage_time, json.loads(recording.select_calls("status")[-1]["stdout"])["pause_reasons"]
        findings.require("1 run without enough hosts pauses and says why", "needs 3" in str(reasons), str(reasons))
    for fault, end_time in faults:
        recovery_time = min((time for time in times if time > end_time), default=math.inf)
        last_end_time = max(other_end for other, other_end in faults if other["time"] < recovery_time)
        delay_s = min(recovery_time, stop_time) - max(end_time, last_end_time)
        findings.require("5 training resumes", delay_s <= RECOVERY_TIMEOUT_S, f"{fault=} {delay_s=:.1f}")
        findings.measurements["max_recovery_s"] = round(max(findings.measurements.get("max_recovery_s", 0), delay_s), 1)
    for event in select_events(recording.history, "exited"):
        is_injected = any(  # The testbed does not know of the recorder's SIGKILL.
            event["name"] == "referee" and fault["names"] == ["referee"] and fault["time"] <= event["time"] <= end_time
            for fault, end_time in faults
        )
        findings.require("5 no process crashes", is_injected or not event["is_crash"], str(event))
    for path in [*recording.directory.glob("*.log"), *recording.directory.glob("run/logs/*.log")]:
        findings.require("5 no process logs a traceback", "Traceback" not in path.read_text(), str(path))


def check_step_interval(recording: Recording, findings: Findings) -> None:
    """No fault may leave the steps slower for good. Fewer workers or a slow one can lengthen them somewhat."""
    calm_time = recording.get_calm_time()
    times = [recording.save_times[step] for step in range(len(recording.steps))]
    gaps = [later - earlier for earlier, later in itertools.pairwise(times)]
    final_gaps = [gap for gap, time in zip(gaps, times, strict=False) if time > calm_time][-3:]
    if len(final_gaps) >= 2:
        is_recovered = min(final_gaps) <= MAX_SLOWDOWN * statistics.median(gaps)
        findings.require("5 step interval recovers", is_recovered, f"{final_gaps=} median={statistics.median(gaps)}")


CHECKS = [check_agreement, check_minorities, check_recovery, check_step_interval]
