"""The current successors of each member of a stage, and the permits that prove them. wiring.py samples them."""

import contextlib
from collections.abc import Collection

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.coordinator.supervisor.wiring import drop_relayed_edges, sample_wiring, swap_relayed_edges
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import pack_ids, unpack_ids
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, Receipt, SuccessorKeys, WiringPermit
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runtime.errors import ProtocolError

MAX_BARRED_SHARE = 0.5  # of a stage
WIRING_LIFETIME_STEPS = 10  # on average, a replica has one successor resampled in this many steps


class StageWiring:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._sampled_ids: dict[int, list[int]] = {}  # includes the relayed edges that self._successors omits
        self._successors: dict[int, list[Contact]] = {}
        self._permit_steps: dict[int, int] = {}
        self._sample_time = stage.now
        self._receiver_status: StageStatus | None = None

    def invalidate_if_outdated(self, excluded_ids: set[int]) -> None:
        """Make the next refresh resample, even for the same status, if the members changed or some are excluded."""
        if self._successors.keys() != self._stage.members.keys() or excluded_ids:
            self._receiver_status = None

    def resend_successors(self, node_id: int) -> None:
        if node_id in self._successors:
            stage, contacts = self._stage, self._successors[node_id]
            step = self._permit_steps[node_id] = max(0, stage.state.step)
            successor_ids = pack_ids([contact.node_id for contact in contacts])
            permit = WiringPermit(stage.members[node_id].contact, stage.stage_index, successor_ids, step)
            nodes = filter(None, (stage.state.nodes.get(contact.node_id) for contact in contacts))
            keys = SuccessorKeys(node_id, {node.node_id: node.public_key for node in nodes}, step)
            signer = stage.secret.grant_signer
            stage.send(node_id, messages.Wiring(contacts, signer.sign(permit), signer.sign(keys)))

    def handle_report(self, reporter_id: int, report: messages.PipelineReport) -> None:
        """Count a member's votes against its neighbours. The witnesses are the nodes that were wired to each."""
        stage = self._stage
        for node_id in set(report.suspect_ids) & stage.state.nodes.keys():
            witness_ids = [key for key, items in self._successors.items() if any(c.node_id == node_id for c in items)]
            stage.offenses.record_report("wasted_work", node_id, reporter_id, witness_ids)
        for signed in report.false_receipts:
            node = stage.state.nodes.get(signed.signer_id)
            if node and not hop_rules.is_receipt_possible(signed, stage.config.model.stage_count):
                with contextlib.suppress(ProtocolError):  # the reporter may lack the signer's key
                    signed.verify(Receipt, node.public_key)
                    stage.offenses.record_offense("invalid_message", node.node_id, "it signed an impossible receipt")
        # Replicas adopt new settings at different moments, and meanwhile reject each other's tensors.
        is_changing = stage.state.settings_step > 0 and stage.state.step <= stage.state.settings_step + 1
        for signed in () if is_changing else report.rejected_permits:
            permit = signed.verify(WiringPermit, stage.secret.grant_signer.public_key)
            node_id, witness_ids = permit.contact.node_id, list(unpack_ids(permit.successor_ids))
            # A permit of a later step shows that this supervisor lags the log, and may have missed a settings change.
            is_current = permit.step <= stage.state.step <= permit.step + PERMIT_LIFETIME_STEPS
            if is_current and {node_id, *witness_ids} <= stage.state.nodes.keys():
                stage.offenses.record_report("invalid_message", node_id, reporter_id, witness_ids)

    def refresh(self, status: StageStatus | None, excluded_ids: set[int]) -> None:
        """Resample for the next stage's status, unless that was done, and send each member its changed successors."""
        if status is self._receiver_status:
            return
        stage, self._receiver_status = self._stage, status
        if status is None:
            return
        receivers = {replica.contact.node_id: replica for replica in status.replicas if replica.condition == "working"}
        for node_id in self._list_barred_ids(receivers):
            del receivers[node_id]
        lifetime_s = WIRING_LIFETIME_STEPS * stage.state.step_interval_s
        wiring = sample_wiring(
            self._sampled_ids,
            list(stage.members),
            {node_id: replica.capacity or 1.0 for node_id, replica in receivers.items()},
            stage.config.pipeline.successor_count,
            (stage.now - self._sample_time) / lifetime_s,
            stage.random,
        )
        reachabilities = {node_id: replica.contact.reachability for node_id, replica in receivers.items()}
        reachabilities |= {node_id: member.contact.reachability for node_id, member in stage.members.items()}
        self._sampled_ids = wiring
        if "relayed" in reachabilities.values():
            self._sampled_ids = swap_relayed_edges(wiring, reachabilities, stage.random)
            wiring = drop_relayed_edges(self._sampled_ids, reachabilities)
        previous, self._sample_time = self._successors, stage.now
        self._successors = {
            node_id: [receivers[r].contact for r in successors] for node_id, successors in wiring.items()
        }
        barred_ids = self._list_barred_ids([n for n, member in stage.members.items() if member.is_accepting])
        self._successors |= {node_id: [] for node_id in (excluded_ids | barred_ids) & self._successors.keys()}
        if stage.layout.is_first:  # it has no predecessors to unwire it
            self._successors |= {n: [] for n, m in stage.members.items() if stage.state.step <= m.draining_until_step}
        self._permit_steps = {node_id: self._permit_steps.get(node_id, 0) for node_id in self._successors}
        for node_id, contacts in self._successors.items():
            is_expiring = stage.state.step >= self._permit_steps[node_id] + PERMIT_LIFETIME_STEPS // 2
            if contacts != previous.get(node_id) or is_expiring:
                self.resend_successors(node_id)

    def _list_barred_ids(self, node_ids: Collection[int]) -> set[int]:
        """More penalties than MAX_BARRED_SHARE indicate false reports, and applying them all would stall the run."""
        barred_ids = self._stage.offenses.list_barred_ids(self._stage.state.nodes.keys() & node_ids, "wire")
        return set(sorted(barred_ids)[: int(MAX_BARRED_SHARE * len(node_ids))])
