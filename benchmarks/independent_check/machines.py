"""Record a scenario on separate machines, whose partitions and power losses come from outside. See README.md."""

import argparse
import itertools
import json
import shutil
import tarfile
import time
from pathlib import Path

from benchmarks.independent_check.record import wait_for_event
from benchmarks.independent_check.recorder import Recorder
from benchmarks.independent_check.recording import read_lines, select_events


def record_machine(arguments: argparse.Namespace) -> None:
    """Start this machine's part of the swarm, or resume it. At its end, write the archive that `assemble` reads."""
    disk, spared = Recorder(arguments.data_directory), Recorder(arguments.spared_directory)
    spared.output_directory.mkdir(parents=True, exist_ok=True)
    disk.link_checkpoints()
    if arguments.after_total_loss:
        shutil.copytree(disk.run_directory, spared.output_directory / "power_losses" / str(time.time()), symlinks=True)
    options = ["--resume"]
    if not disk.run_directory.exists():
        options = ["--prepared-directory", arguments.prepared_directory, "--machine-index", arguments.machine_index]
        options += ["--events-directory", spared.output_directory / "events"]
    options += ["--bundle-directory", spared.output_directory / "bundles"]
    spared.start_process("local", "local", "--output-directory", disk.run_directory, *options)
    threads = [disk.start_loop(disk.link_checkpoints, 0.4)]
    # As in record.py, commands start after step 0. The testbed would take an earlier invite for its own.
    if arguments.operate and wait_for_event(spared, "clock_started", disk.run_directory):
        spared.live_run = str(arguments.prepared_directory / "lab" / "admin")
        spared.counter = itertools.count(len(read_lines(spared.output_directory / "commands.jsonl")))
        threads += [*spared.start_polls(), spared.start_loop(spared.change_settings, 3)]
    spared.processes["local"].wait()
    for recorder in (disk, spared):
        recorder.is_stopped.set()
    for thread in threads:
        thread.join()
    disk.link_checkpoints()
    with tarfile.open(arguments.archive, "w") as archive:
        for recorder in (spared, disk):  # The symbolic links lead to the events directory.
            archive.add(recorder.output_directory, ".", filter=lambda member: None if member.issym() else member)


def copy_nodes(source: Path, target: Path, names: set[str]) -> None:
    """Copy the directories of the nodes that ran on one machine."""
    for path in [*source.glob("lab/*"), *source.glob("workers/*"), *source.glob("logs"), *source.glob("dataset")]:
        if path.name in names | {"logs", "dataset"}:
            shutil.copytree(path, target / path.relative_to(source), dirs_exist_ok=True)


def assemble_recording(arguments: argparse.Namespace) -> None:
    recorder = Recorder(arguments.output_directory.resolve())
    directory, history, machine_names, losses = recorder.output_directory, [], [], []
    for index, path in enumerate(arguments.archives):
        source = directory / "machines" / str(index)
        with tarfile.open(path) as archive:
            archive.extractall(source, filter="data")
        events = read_lines(source / "events" / "history.jsonl")
        names = {event["name"] for event in select_events(events, "started")}
        history += [
            event | {"event_index": f"{index}-{event['event_index']}"} if "event_index" in event else event
            for event in events
        ]
        machine_names.append(names)
        losses.append(sorted(source.glob("power_losses/*")))
        copy_nodes(source / "run", recorder.run_directory, names)
        for name in names:
            parent = recorder.run_directory / ("workers" if name.startswith("worker") else "lab")
            shutil.copy(source / "events" / f"{name}.jsonl", parent / name / "events.jsonl")
        for observed in source.glob("observed"):
            shutil.copytree(observed, directory / "observed", dirs_exist_ok=True)
        for commands in source.glob("commands.jsonl"):
            shutil.copy(commands, directory)
    for copies in zip(*losses, strict=True):  # No step is saved between a total loss and the first copy.
        for copy, names in zip(copies, machine_names, strict=True):
            copy_nodes(copy, directory / "power_losses" / min(path.name for path in copies), names)
    for index, fault in enumerate(read_lines(arguments.faults)):
        names = sorted(name for machine_index in fault["machines"] for name in machine_names[machine_index])
        fields = {"event_index": index, "action": fault["action"], "names": names}
        history += [
            {"event": "event_started", "time": fault["start"], **fields},
            {"event": "event_ended", "time": fault["end"], **fields},
        ]
    (recorder.run_directory / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in history))
    recorder.record_final_answers()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="run this on each machine, and again after each power loss")
    record.add_argument("prepared_directory", type=Path)
    record.add_argument("machine_index", type=int)
    record.add_argument("data_directory", type=Path, help="on the disk that loses power")
    record.add_argument("spared_directory", type=Path, help="on a disk that does not")
    record.add_argument("archive", type=Path, help="the tar file to write")
    record.add_argument("--operate", action="store_true", help="on one machine: send the operator's commands")
    record.add_argument("--after-total-loss", action="store_true", help="all machines lost power: copy the disk first")
    record.set_defaults(run_command=record_machine)
    assemble = commands.add_parser("assemble", help="join the machines' archives into a recording for check.py")
    assemble.add_argument("faults", type=Path, help="JSON lines with action, machines, and Unix times start and end")
    assemble.add_argument("output_directory", type=Path)
    assemble.add_argument("archives", type=Path, nargs="+", help="in the order of machine_index")
    assemble.set_defaults(run_command=assemble_recording)
    arguments = parser.parse_args()
    arguments.run_command(arguments)


if __name__ == "__main__":
    main()
