"""Warnings about a run that keeps its promises but does not recover: stalls, idle workers, open audits, tracebacks."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from swarmpipe.checker.findings import Findings
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.testbed.checker.check_results import CheckTracker
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import GroundTruth
from swarmpipe.testbed.layout import get_log_path

RECOVERY_TIMEOUT_S = 30.0
RECOVERY_INTERVAL_COUNT = 3  # replaces the timeout if these steps take longer
MAX_SLOWDOWN = 3
FINAL_GAP_COUNT = 3
FINAL_STEP_COUNT = 16  # in which every present worker must have saved work, and closed an audit if one is open


class ProgressRules:
    def __init__(self, directory: Path, observations: Observations, truth: GroundTruth, findings: Findings) -> None:
        self._directory = directory
        self._save_times = observations.save_times
        self._truth = truth
        self._findings = findings
        self._times: list[float] = []  # of step 0, and of the steps with work in every stage
        self._is_stopped = False
        self._has_cheaters = any(node.cheat for node in truth.nodes.values())
        self._work_times: dict[int, float] = {}  # the latest, by node id
        self._closing_times: dict[int, float] = {}
        self._open_audits: defaultdict[int, dict[int, float]] = defaultdict(dict)  # node id, sequence: time
        self._checks = CheckTracker()
        self._passed_updates: set[tuple[int, int]] = set()

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        self._is_stopped |= isinstance(entry, entries.PauseChanged | entries.TrainingEnded)
        if isinstance(entry, entries.AuditsRecorded):
            self._follow_checks(entry.audits, self._times[-1] if self._times else 0.0)
        if not isinstance(entry, entries.StepSaved):
            return
        time = self._save_times.get(entry.step, self._times[-1] if self._times else 0.0)
        if time and (not entry.step or all(record.has_work for record in records)):
            self._times.append(time)
        for record in records:
            is_explained = self._has_cheaters or any(fault.start < time for fault in self._truth.faults)
            if not is_explained and any(tile.is_state_reset for tile in record.tiles):
                self._findings.add_warning(
                    f"stage {record.stage_index} lost optimizer state in step {record.step} without a fault"
                )
            self._follow_checks(record.audits, time)
            for work in record.work:
                if work.updates:
                    self._work_times[work.node_id] = time
                self._open_audits[work.node_id].update(
                    {item.sequence: time for item in work.updates if item.is_sampled}
                )

    def check_end(self) -> None:
        for name, node in self._truth.nodes.items():
            path = get_log_path(self._directory, name)
            if not node.cheat and path.exists() and b"Traceback" in path.read_bytes():
                self._findings.add_warning(f"{name} logged a traceback in logs/{path.name}")
        if self._times and not self._is_stopped:
            self._check_gaps()
            if len(self._times) > FINAL_STEP_COUNT:
                self._check_workers(min(self._times[-1 - FINAL_STEP_COUNT], self._times[-1] - RECOVERY_TIMEOUT_S))

    def _follow_checks(self, audits: entries.AuditOutcomes, time: float) -> None:
        for opened, closed in self._checks.follow_events(audits.checks):
            if closed and closed.outcome == "passed":
                self._passed_updates.add((opened.node_id, opened.sequence))
                self._closing_times[opened.node_id] = time
            elif closed:
                self._open_audits[opened.node_id].pop(opened.sequence, None)

    def _check_gaps(self) -> None:
        truth, times = self._truth, self._times
        gaps = [later - earlier for earlier, later in itertools.pairwise(times)]
        median_s = statistics.median(gaps or [0.0])
        for start, end in itertools.pairwise([*times, truth.stop_time]):
            calm_time = max([start, *(fault.end for fault in truth.faults if fault.start < end and fault.is_temporary)])
            if end - calm_time > max(RECOVERY_TIMEOUT_S, RECOVERY_INTERVAL_COUNT * median_s):
                self._findings.add_warning(
                    f"no step with work in every stage was saved for {end - calm_time:.0f} s without a fault, "
                    f"from {calm_time - times[0]:.0f} s"
                )
        final_times, final_gap_s = times[-1 - FINAL_GAP_COUNT :], min(gaps[-FINAL_GAP_COUNT:], default=0.0)
        is_calm = not any(fault.is_temporary and fault.end > final_times[0] for fault in truth.faults)
        if is_calm and final_gap_s > MAX_SLOWDOWN * median_s:
            self._findings.add_warning(f"the last steps took {final_gap_s:.1f} s, against a median of {median_s:.1f} s")

    def _check_workers(self, start_time: float) -> None:
        truth, end_time = self._truth, self._times[-1]
        is_referee_up = truth.has_referees(start_time, end_time)
        for name, node_id in truth.latest_ids.items():
            if truth.nodes[name].role != "worker" or truth.is_cheater(node_id):
                continue
            if truth.start_times.get(name, end_time) > start_time or truth.list_faults(name, start_time, end_time):
                continue
            duration = f"in the last {end_time - start_time:.0f} s"
            if self._work_times.get(node_id, 0.0) < start_time:
                self._findings.add_warning(f"{name} was running, but no step saved its work {duration}")
            old_count = sum(
                time < start_time and (node_id, sequence) not in self._passed_updates
                for sequence, time in self._open_audits[node_id].items()
            )
            if is_referee_up and old_count and self._closing_times.get(node_id, 0.0) < start_time:
                self._findings.add_warning(f"{name} has {old_count} old open audits, and none closed {duration}")
