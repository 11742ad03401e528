"""Faults and commands that a scenario cannot express. They are `[[interventions]]` tables at the end of its file."""

import contextlib
import json
import os
import shutil
import signal
import time

from benchmarks.independent_check.recorder import Recorder
from benchmarks.independent_check.recording import read_lines, select_events


def signal_referee(recorder: Recorder, signal_number: int) -> None:
    history = read_lines(recorder.run_directory / "history.jsonl") + read_lines(recorder.history_path)
    starts = [event for event in select_events(history, "started") if event["name"] == "referee"]
    with contextlib.suppress(ProcessLookupError):  # An event of the scenario has killed it.
        os.kill(max(starts, key=lambda event: event["time"])["pid"], signal_number)


def pause_referee(recorder: Recorder, duration_s: float) -> None:
    with recorder.record_fault("pause", ["referee"]):
        signal_referee(recorder, signal.SIGSTOP)
        recorder.is_stopped.wait(duration_s)
        signal_referee(recorder, signal.SIGCONT)


def restart_referee(recorder: Recorder, duration_s: float, loses_weights: bool = False) -> None:
    directory = recorder.run_directory / "lab" / "referee"
    with recorder.record_fault("restart", ["referee"]):
        signal_referee(recorder, signal.SIGKILL)
        recorder.is_stopped.wait(duration_s)
        for path in directory.glob("stage-*") if loses_weights else []:
            shutil.rmtree(path)
        recorder.start_process("referee", "referee", directory)


def overturn_flag(recorder: Recorder) -> None:
    """Overturn the first flag, as soon as there is one."""
    while not recorder.is_stopped.wait(1):
        call = recorder.run_command("roster", "ledger", "export", recorder.live_run, "--format", "jsonl")
        node_ids = [row["node_id"] for row in map(json.loads, call["stdout"].splitlines()) if row["is_flagged"]]
        if (
            node_ids
            and recorder.run_command("overturn", "admin", "overturn", recorder.live_run, node_ids[0])["exit_code"] == 0
        ):
            return


def perform_intervention(recorder: Recorder, origin_time: float, action: str, at_s: float, **options: object) -> None:
    actions = {"pause_referee": pause_referee, "restart_referee": restart_referee, "overturn_flag": overturn_flag}
    if not recorder.is_stopped.wait(origin_time + at_s - time.time()):
        actions[action](recorder, **options)
