"""The current successors of each member of a stage. wiring.py samples them."""

from swarmpipe.coordinator.stage_context import StageContext
from swarmpipe.coordinator.supervisor.wiring import drop_relayed_edges, sample_wiring, swap_relayed_edges
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.messages import StageStatus

WIRING_LIFETIME_STEPS = 10  # on average, a replica has one successor resampled in this many steps


class StageWiring:
    def __init__(self, stage: StageContext) -> None:
        self._stage = stage
        self._sampled_ids: dict[int, list[int]] = {}  # includes the relayed edges that self._successors omits
        self._successors: dict[int, list[Contact]] = {}
        self._sample_time = stage.now
        self._receiver_status: StageStatus | None = None

    def invalidate_if_outdated(self, excluded_ids: set[int]) -> None:
        """Make the next refresh resample, even for the same status, if the members changed or some are excluded."""
        if self._successors.keys() != self._stage.members.keys() or excluded_ids:
            self._receiver_status = None

    def resend_successors(self, node_id: int) -> None:
        if node_id in self._successors:
            self._stage.send(node_id, messages.Wiring(self._successors[node_id]))

    def refresh(self, status: StageStatus | None, excluded_ids: set[int]) -> None:
        """Resample for the next stage's status, unless that was done, and send each member its changed successors."""
        if status is self._receiver_status:
            return
        stage, self._receiver_status = self._stage, status
        if status is None:
            return
        receivers = {replica.contact.node_id: replica for replica in status.replicas if replica.condition == "working"}
        lifetime_s = WIRING_LIFETIME_STEPS * stage.state.step_interval_s
        wiring = sample_wiring(
            self._sampled_ids,
            list(stage.members),
            {node_id: replica.capacity or 1.0 for node_id, replica in receivers.items()},
            stage.config.successor_count,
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
        self._successors |= {node_id: [] for node_id in excluded_ids & self._successors.keys()}
        if stage.layout.is_first:  # it has no predecessors to unwire it
            self._successors |= {n: [] for n, m in stage.members.items() if stage.state.step <= m.draining_until_step}
        for node_id, contacts in self._successors.items():
            if contacts != previous.get(node_id):
                stage.send(node_id, messages.Wiring(contacts))
