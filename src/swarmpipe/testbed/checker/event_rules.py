"""Compares the log with what the nodes recorded and with the faults that the testbed injected."""

from collections.abc import Sequence

from swarmpipe.checker.findings import Findings, Promise
from swarmpipe.checker.log_rules import LogRules
from swarmpipe.protocol.encoding import unpack_ids
from swarmpipe.runlog import entries
from swarmpipe.runlog.entries import NodeWork, SavedUpdate, StageRecord
from swarmpipe.testbed.checker.observations import Observations
from swarmpipe.testbed.checker.truth import TIME_TOLERANCE_S, GroundTruth
from swarmpipe.verification.round_rules import get_round_prefix


class EventRules:
    """check_entry follows the call of log.check_entry with the same entry."""

    def __init__(self, log: LogRules, observations: Observations, truth: GroundTruth, findings: Findings) -> None:
        self._log = log
        self._observations = observations
        self._truth = truth
        self._findings = findings

    def check_entry(self, entry: entries.Entry, records: Sequence[StageRecord]) -> None:
        if isinstance(entry, entries.NodesFlagged):
            for flag in entry.flags:
                self._check_flag(flag)
        elif isinstance(entry, entries.StepSaved):
            self._check_majority(entry.step)
            for record in records:
                self._check_weights(record)
                for work in record.work:
                    if work.updates and self._truth.is_worker_recorded(work.node_id):
                        self._check_work(record, work)

    def check_end(self) -> None:
        """No step that a node has seen as saved may be lost, and no node may resume before it."""
        observations = self._observations
        seen_step = max([*observations.save_times, *(step for step, _ in observations.applied_roots)], default=-1)
        is_log_complete = all(map(self._truth.is_recorded, self._truth.coordinator_names))
        if seen_step > self._log.step and is_log_complete:
            self._findings.add_violation(
                Promise.DURABILITY, f"nodes applied step {seen_step}, but the archives end at step {self._log.step}"
            )
        for name, start_time, resumed_step, supervisor_id in observations.resumptions:
            if supervisor_id is None:
                save_time = observations.save_times.get(resumed_step + 1)
            else:
                save_time = observations.apply_times.get((supervisor_id, resumed_step + 1))
            if save_time is not None and save_time + TIME_TOLERANCE_S < start_time:
                self._findings.add_violation(
                    Promise.DURABILITY,
                    f"{name} resumed from step {resumed_step}, although step {resumed_step + 1} was saved",
                )

    def _check_flag(self, flag: entries.Flag) -> None:
        truth, node_id = self._truth, flag.node_id
        self._findings.coverage["flags"] += 1
        has_cheated = node_id in self._observations.cheats or not truth.is_worker_recorded(node_id)
        is_key_shared = (truth.get_strategy(node_id) or "").startswith("mutate_")  # so a partner can sign for it
        if not (truth.is_cheater(node_id) and (has_cheated or is_key_shared)):
            self._findings.add_violation(
                Promise.CREDIT_AND_EXCLUSION,
                f"node {node_id} ({truth.names.get(node_id)}) never cheated and is flagged: {flag.reason}",
            )

    def _check_majority(self, step: int) -> None:
        names = self._truth.coordinator_names
        leader_name = names[self._log.leader_index]
        proposal_time = self._observations.proposal_times.get((leader_name, step))
        save_time = self._observations.save_times.get(step)
        if proposal_time is None or save_time is None:
            return
        reachable = self._truth.list_reachable_coordinators(leader_name, proposal_time, save_time)
        if 2 * len(reachable) <= len(names):
            self._findings.add_violation(
                Promise.PARTITIONS,
                f"{leader_name} saved step {step} while it could reach only {reachable} of {len(names)} coordinators",
            )

    def _check_weights(self, record: StageRecord) -> None:
        observations, step, root = self._observations, record.step, record.weights_root.hex()
        for applied_root, node_id in observations.applied_roots.get((step, record.stage_index), {}).items():
            if applied_root != root and not self._truth.is_cheater(node_id):
                self._findings.add_violation(
                    Promise.PARTITIONS,
                    f"step {step} of stage {record.stage_index} has weights_root={root[:16]} in the log and "
                    f"{applied_root[:16]} at node {node_id}",
                )
        for holder in record.holders if step % observations.periods["step_stored"] == 0 else ():
            is_stored = (holder.node_id, step, root) in observations.stored_roots
            if not is_stored and self._truth.is_worker_recorded(holder.node_id):
                self._findings.add_violation(
                    Promise.DURABILITY, f"step {step} names the holder {holder.node_id}, which never stored it"
                )

    def _check_work(self, record: StageRecord, work: NodeWork) -> None:
        """A cheater's messages need not match the events of its production components."""
        observations, is_cheater = self._observations, self._truth.is_cheater(work.node_id)
        if record.step % observations.periods["contributed"] == 0 and not is_cheater:
            contributed = observations.contributions.get((work.node_id, get_round_prefix(record.round_id)), [])
            if sorted(update.update_id.hex() for update in work.updates) not in contributed:
                self._report_mismatch(f"other updates of node {work.node_id} than those that it contributed")
        for update in () if is_cheater else work.updates:
            self._check_header(work.node_id, update)

    def _check_header(self, node_id: int, update: SavedUpdate) -> None:
        subject = f"update {update.sequence} of node {node_id}"
        if (event := self._observations.submitted.get((node_id, update.sequence))) is None:
            if update.sequence % self._observations.periods["update_lodged"] == 0:
                self._report_mismatch(f"{subject}, which was never submitted")
            return
        if (event.update_id, event.batch_ids) != (update.update_id.hex(), update.batch_ids):
            self._report_mismatch(f"{subject} with other contents than were submitted")
        self._log.check_version(f"the submitted {subject}", event.version)
        if self._log.flagged_ids:
            self._log.check_dependencies(subject, unpack_ids(bytes.fromhex(event.dependencies)))

    def _report_mismatch(self, subject: str) -> None:
        self._findings.add_violation(Promise.CREDIT_AND_EXCLUSION, f"step {self._log.step} contains {subject}")
