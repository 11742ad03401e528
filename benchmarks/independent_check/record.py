"""Run a scenario with `swarmpipe local`, and record it.

python -m benchmarks.independent_check.record SCENARIO OUTPUT_DIRECTORY [--operate] [--previous-source DIR]
"""

import argparse
import os
import threading
import time
import tomllib
from pathlib import Path

from benchmarks.independent_check.interventions import perform_intervention
from benchmarks.independent_check.recorder import Recorder
from benchmarks.independent_check.recording import read_lines, select_events

SHUTDOWN_S = 3  # for the nodes to notice that their launcher was killed


def wait_for_event(recorder: Recorder, kind: str, run_directory: Path) -> dict | None:
    """Return None if the launcher exits first."""
    while recorder.processes["local"].poll() is None:
        if events := select_events(read_lines(run_directory / "history.jsonl"), kind):
            return events[0]
        time.sleep(0.5)
    return None


def export_ledgers(recorder: Recorder, kind: str) -> None:
    for options in ([], ["--hops"], ["--accounts"]):
        recorder.run_command(kind, "ledger", "export", recorder.run_directory, "--format", "jsonl", *options)


def upgrade_swarm(recorder: Recorder) -> None:
    """Kill the swarm of the previous version, and resume its directory with this one."""
    history = read_lines(recorder.run_directory / "history.jsonl")
    with recorder.record_fault("restart", [event["name"] for event in select_events(history, "planned")]):
        recorder.kill_processes(["local"])
        time.sleep(SHUTDOWN_S)
        export_ledgers(recorder, "before_upgrade")
        recorder.environment = dict(os.environ)
        export_ledgers(recorder, "after_upgrade")
        recorder.start_process("local", "local", "--resume", "--output-directory", recorder.run_directory)


def write_scenario(recorder: Recorder, text: str) -> Path:
    """Write the part of the scenario that the testbed understands, and its dataset."""
    directory = recorder.output_directory
    (directory / "scenario.toml").write_text(text.split("[[interventions]]")[0])
    if "small_dataset" in text:
        corpus = directory / "corpus.txt"
        corpus.write_text("".join(f"{index} squared is {index * index}.\n" for index in range(20_000)))
        recorder.run_command("data", "data", "prepare", corpus, "--output-directory", directory / "small_dataset")
    return directory / "scenario.toml"


def record_scenario(text: str, output_directory: Path, is_operated: bool, previous_source: Path | None) -> None:
    output_directory.mkdir(parents=True)
    recorder, scenario = Recorder(output_directory), tomllib.loads(text)
    if previous_source:
        recorder.environment["PYTHONPATH"] = str(previous_source)
    path = write_scenario(recorder, text)
    recorder.start_process("local", "local", "--scenario", path, "--output-directory", recorder.run_directory)
    threads = [recorder.start_loop(recorder.link_checkpoints, 0.4)]
    try:
        origin_time = wait_for_event(recorder, "clock_started", recorder.run_directory)["origin_time"]
        threads += recorder.start_polls()
        if is_operated:
            threads += [recorder.start_loop(recorder.change_run, 2), recorder.start_loop(recorder.copy_run, 8)]
        for options in scenario.get("interventions", []):
            threads.append(threading.Thread(target=perform_intervention, args=(recorder, origin_time), kwargs=options))
            threads[-1].start()
        if previous_source:
            time.sleep(scenario["duration_s"] / 2)
            upgrade_swarm(recorder)
        wait_for_event(recorder, "stopped", recorder.run_directory)
        recorder.is_stopped.set()
        recorder.processes["local"].wait()
    finally:
        recorder.is_stopped.set()
        for thread in threads:
            thread.join()
        recorder.kill_processes(list(recorder.processes))
    recorder.link_checkpoints()
    recorder.record_final_answers()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--operate", action="store_true", help="also send invites, pauses, backups and exports")
    parser.add_argument("--previous-source", type=Path, help="the built src/ of a version that runs the first half")
    arguments = parser.parse_args()
    output_directory = arguments.output_directory.resolve()
    record_scenario(arguments.scenario.read_text(), output_directory, arguments.operate, arguments.previous_source)


if __name__ == "__main__":
    main()
