"""Runs a generated scenario with `swarmpipe local`, and reads what happened to each cheater."""

import argparse
import contextlib
import json
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.runlog.entries import NodesFlagged, StepSaved
from swarmpipe.runlog.replica import iterate_entries, load_state
from swarmpipe.storage.archive import Archive

COMMAND = [sys.executable, "-m", "swarmpipe", "local", "--scenario"]
SIMULATOR_COMMAND = [sys.executable, str(Path(__file__).parents[1] / "simulate.py"), "scenario"]
LAST_STAGE_STRATEGIES = ("label_flip", "false_loss")
BACKWARD_STRATEGIES = ("flip_gradient",)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("output_directory", type=Path, help="a finished run in it is read, not repeated")
    parser.add_argument("--seed", type=int, default=1)
    return parser


def format_toml(scenario: dict) -> str:
    def format_pairs(table: dict) -> list[str]:
        return [f"{key} = {json.dumps(value)}" for key, value in table.items()]

    lines = format_pairs({key: value for key, value in scenario.items() if not isinstance(value, dict | list)})
    for key, value in scenario.items():
        if isinstance(value, dict):
            lines += [f"[{key}]", *format_pairs(value)]
        elif isinstance(value, list):
            lines += [line for table in value for line in (f"[[{key}]]", *format_pairs(table))]
    return "\n".join(lines) + "\n"


def run_scenario(directory: Path, scenario: dict, is_simulated: bool = False) -> "Run":
    if not (directory / "report.json").exists():
        directory.parent.mkdir(parents=True, exist_ok=True)
        path = directory.with_name(directory.name + ".toml")
        path.write_text(format_toml(scenario))
        command = [*(SIMULATOR_COMMAND if is_simulated else COMMAND), str(path), "--output-directory", str(directory)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    return Run(directory)


def read_events(*paths: Path) -> defaultdict[str, list[dict]]:
    events = defaultdict(list)
    for path in paths:
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(ValueError):  # the last line of a killed process
                record = json.loads(line)
                events[record["event"]].append(record)
    return events


@dataclass
class CheaterOutcome:
    node_id: int
    strategy: str
    operation_count: int
    update_count: int  # submitted updates with a dishonest operation
    first_time: float | None
    delay_s: float | None  # from the first dishonest operation to the flag
    delay_steps: int | None
    saved_count: int  # dishonest operations that reached a saved step, through any replica


class Run:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.report = json.loads((directory / "report.json").read_text())
        self.lab_events = read_events(*directory.glob("lab/*/events.jsonl"))
        self.cheater_ids = {cheater["node_id"] for cheater in self.report["cheaters"]}
        self.saved_updates = []  # (stage index, node id, update, the nodes flagged before it was saved)
        flagged_ids = frozenset()
        with contextlib.closing(Archive(directory / "lab/coordinator-0/archive.sqlite", read_only=True)) as archive:
            self.state = load_state(archive)
            for entry, records in iterate_entries(archive):
                if isinstance(entry, NodesFlagged):
                    flagged_ids |= {flag.node_id for flag in entry.flags}
                elif isinstance(entry, StepSaved):
                    self.saved_updates += [
                        (record.stage_index, work.node_id, update, flagged_ids)
                        for record in records
                        for work in record.work
                        for update in work.updates
                    ]

    def read_worker_events(self, name: str) -> defaultdict[str, list[dict]]:
        return read_events(self.directory / "workers" / name / "events.jsonl")

    def list_outcomes(self) -> list[CheaterOutcome]:
        return [self._summarize_cheater(cheater) for cheater in self.report["cheaters"]]

    def describe_safety(self) -> str:
        keys = ("saved_step_count", "max_save_gap_s", "honest_flagged_count", "promise_violations", "crashes")
        return ", ".join(f"{key}={self.report[key]}" for key in keys)

    def _summarize_cheater(self, cheater: dict) -> CheaterOutcome:
        events, node_id = self.read_worker_events(cheater["name"]), cheater["node_id"]
        cheats = [cheat for cheat in events["cheated"] if cheat["node_id"] == node_id]
        own_stage = self.state.nodes[node_id].stage_index
        batch_ids = {cheat["batch_id"] for cheat in cheats if "batch_id" in cheat}
        sequences = {cheat["sequence"] for cheat in cheats if "sequence" in cheat}
        saved = set()
        for stage_index, owner_id, update, flagged_ids in self.saved_updates:
            if node_id not in flagged_ids:
                if stage_index <= own_stage or cheater["strategy"] not in BACKWARD_STRATEGIES:
                    saved |= batch_ids.intersection(update.batch_ids)
                if owner_id == node_id and update.sequence in sequences:
                    saved.add(update.sequence)
        first_s, flagged_s = cheater["first_cheat_s"], cheater["flagged_s"]
        is_flagged = flagged_s is not None
        return CheaterOutcome(
            node_id,
            cheater["strategy"],
            len(cheats),
            sum(
                update["sequence"] in sequences or not batch_ids.isdisjoint(update["batch_ids"])
                for update in events["update_lodged"]
            ),
            cheats[0]["time"] if cheats else None,
            flagged_s - first_s if is_flagged else None,
            sum(first_s < step["seconds"] < flagged_s for step in self.report["steps"]) if is_flagged else None,
            len(saved),
        )


def assign_stage(strategy: str, index: int, stage_count: int) -> int:
    """Rotate over the stages that perform the operation which strategy falsifies."""
    if strategy in LAST_STAGE_STRATEGIES:
        return stage_count - 1
    if strategy in ("flip_gradient", "black_hole"):
        return 1 + index % (stage_count - 1)
    is_any_stage = strategy.endswith(("_update", "_aggregate", "_contribution", "_auditor"))
    return index % (stage_count if is_any_stage else stage_count - 1)


def print_table(header: list[str], rows: list[list[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in row) + " |")
