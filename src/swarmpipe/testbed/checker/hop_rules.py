"""Compares each saved hop with the passes that the nodes recorded of its batch."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from swarmpipe.checker.events import iterate_events
from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.checker.log_position import LogPosition
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runtime.events import EVENTS_FILE_NAME
from swarmpipe.testbed.checker.lineage import BatchTrace, Pass
from swarmpipe.testbed.checker.truth import TIME_TOLERANCE_S, GroundTruth
from swarmpipe.testbed.layout import get_node_directory
from swarmpipe.testbed.results.bundle import get_sampling_period


class HopRules:
    """Examines one of shard_count shares of the batches whose passes are recorded."""

    def __init__(
        self, directory: Path, creation: entries.RunCreated, truth: GroundTruth, shard_index: int, shard_count: int
    ) -> None:
        self.findings = Findings()
        self._log = LogPosition(creation.config, self.findings)
        self._truth = truth
        period = get_sampling_period("batch_id", truth.manifest.sampling_stride)
        self._modulus, self._remainder = period * shard_count, period * shard_index
        self._passes: defaultdict[int, list[Pass]] = defaultdict(list)  # by batch id
        self._submit_times: dict[tuple[int, int], float] = {}  # by node id and sequence
        self._traces: dict[int, BatchTrace] = {}  # of the batches in the current step
        self._paths: dict[str, tuple[int, ...]] = {}
        for name in (name for name, node in truth.nodes.items() if node.role == "worker"):
            self._read_events(get_node_directory(directory, name) / EVENTS_FILE_NAME)

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        self._log.follow_entry(entry)
        self._traces = {}
        for record in records:
            for work in (work for work in record.work if self._truth.is_worker_recorded(work.node_id)):
                for update in work.updates:
                    is_cheater = self._truth.is_cheater(work.node_id)
                    submit_time = None if is_cheater else self._submit_times.get((work.node_id, update.sequence))
                    for batch_id in update.batch_ids:
                        if batch_id % self._modulus == self._remainder:
                            self._check_hop(work.node_id, record.stage_index, batch_id, submit_time)

    def _read_events(self, path: Path) -> None:
        for event in iterate_events(path):
            if event.event == "update_lodged":
                self._submit_times[event.node_id, event.sequence] = event.time
            elif event.batch_id % self._modulus == self._remainder and event.event in ("forward", "backward"):
                if (node_ids := self._paths.get(event.path)) is None:
                    node_ids = self._paths[event.path] = unpack_ids(bytes.fromhex(event.path))
                steps = event.weights_step, event.lease_step
                item = Pass(event.node_id, event.stage_index, event.event == "backward", *steps, node_ids, event.time)
                self._passes[event.batch_id].append(item)

    def _check_hop(self, node_id: int, stage_index: int, batch_id: int, submit_time: float | None) -> None:
        log, truth = self._log, self._truth
        if (trace := self._traces.get(batch_id)) is None:
            trace = BatchTrace(self._passes.get(batch_id, ()), log.config.model.stage_count)
            self._traces[batch_id] = trace
        subject = f"the gradient of batch {batch_id} at node {node_id}"
        # A pass is recorded by the event loop, which can run after the compute thread has closed the update.
        candidates = [
            (trace.derive_lineage(gradient), gradient)
            for gradient in trace.list_gradients(node_id, stage_index)
            if submit_time is None or gradient.time <= submit_time + TIME_TOLERANCE_S
        ]
        if not candidates:
            if not truth.is_cheater(node_id):
                self._report_mismatch(f"{subject}, which that node never computed")
            elif not (trace.has_reached_last_stage or truth.manifest.missing_machine_indices):
                self._report_mismatch(f"{subject}, which has no grant: it never reached the last stage")
            return
        self.findings.coverage["traced hops"] += 1
        # A node that computed the batch twice does not record which result an update holds, so the best one counts.
        lineage, gradient = max(
            candidates,
            key=lambda item: (
                item[1].lease_step == log.lease_steps.get(batch_id),
                log.flagged_ids.isdisjoint(item[0].node_ids),
                item[0].version,
            ),
        )
        log.check_version(subject, lineage.version)
        log.check_dependencies(subject, lineage.node_ids)
        if lineage.missing_stages and all(map(truth.is_honest, gradient.path)):
            self._report_mismatch(
                f"{subject}, but no node computed its passes at stages {list(lineage.missing_stages)}"
            )

    def _report_mismatch(self, subject: str) -> None:
        self.findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"step {self._log.step} contains {subject}")
