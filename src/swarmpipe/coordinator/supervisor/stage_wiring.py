"""The current successors of each member of a stage, and the permits that prove them. wiring.py samples them."""

import contextlib
import statistics
from collections import Counter
from collections.abc import Collection, Mapping

from swarmpipe.coordinator.offenses import OffenseTracker
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.hop_failures import HopFailures
from swarmpipe.coordinator.supervisor.wiring import (
    compute_shares,
    drop_relayed_edges,
    sample_wiring,
    swap_relayed_edges,
)
from swarmpipe.protocol import hop_rules
from swarmpipe.protocol import session_messages as messages
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.work import PERMIT_LIFETIME_STEPS, Receipt, WiringPermit
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.runlog.state import RunState
from swarmpipe.runtime.errors import ProtocolError

MAX_BARRED_SHARE = 0.5  # of a stage
MAX_RESTART_COUNT = 3  # This many restarts within one step can prevent its save, so they count at once.
THROTTLED_WEIGHT = 0.25  # An event reports each crossing of this weight.
WIRING_LIFETIME_STEPS = 10  # on average, a replica has one successor resampled in this many steps
MAX_SHARE_CHANGE = 0.15  # A replica gets its shares again once this part of its microbatches should go elsewhere.


class StageWiring:
    def __init__(
        self,
        stage: StageEnvironment,
        members: Mapping[int, Member],
        offenses: OffenseTracker,
        statuses: Mapping[int, StageStatus],
    ) -> None:
        self.sending_weights: dict[int, float] = {}  # from the deliveries of each member, by its id
        self._stage = stage
        self._members = members
        self._offenses = offenses
        self._statuses = statuses
        self._sampled_ids: dict[int, list[int]] = {}  # includes the relayed edges that self._successors omits
        self._successors: dict[int, list[Contact]] = {}
        self._shares: dict[int, list[float]] = {}  # as last sent
        self._permit_steps: dict[int, int] = {}
        self._sample_time = stage.now
        self._receiver_status: StageStatus | None = None
        self._failures = HopFailures(stage, offenses)
        self._throttled_ids: set[int] = set()  # of the receivers
        self._session_ids: set[int] = set()  # These nodes have had a session with this supervisor.
        self._restart_counts: Counter[int] = Counter()  # These are the further sessions since the latest saved step.

    def record_session(self, node_id: int) -> None:
        """Each further session of a node drops its microbatches, its round and the evidence in its memory."""
        counts = self._restart_counts
        counts[node_id] += node_id in self._session_ids
        self._session_ids.add(node_id)
        if counts[node_id] >= MAX_RESTART_COUNT + statistics.median_low(counts[key] for key in self._members):
            self._offenses.suspend_node("registering", node_id, f"it opened {counts[node_id]} sessions in a step")

    def handle_step_saved(self, receiver_status: StageStatus | None) -> None:
        self._failures.evaluate_reports(receiver_status.hop_failures if receiver_status else ())
        for node_id in self._members.keys() | self._restart_counts.keys():
            self._offenses.record_outcome("registering", node_id, self._restart_counts[node_id] > 0)
        self._restart_counts.clear()

    def list_failures(self) -> list[tuple[int, int]]:
        return self._failures.list_failures(self._sampled_ids)

    def invalidate_if_outdated(self, excluded_ids: set[int]) -> None:
        """Make the next refresh resample, even for the same status, if the members changed or some are excluded."""
        if self._successors.keys() != self._members.keys() or excluded_ids:
            self._receiver_status = None

    def resend_successors(self, node_id: int) -> None:
        if node_id in self._successors:
            stage, contacts = self._stage, self._successors[node_id]
            step = self._permit_steps[node_id] = max(0, stage.state.step)
            successor_ids = pack_ids([contact.node_id for contact in contacts])
            permit = WiringPermit(self._members[node_id].contact, stage.stage_index, successor_ids, step)
            signed, tag_key = stage.secret.grant_signer.sign(permit), stage.secret.derive_tag_key(node_id)
            stage.send(node_id, messages.Wiring(contacts, signed, tag_key, self._shares[node_id]))

    def handle_report(self, reporter_id: int, report: messages.PipelineReport) -> None:
        stage = self._stage
        self._failures.add_reports(reporter_id, report.failures, self._sampled_ids.get(reporter_id, ()))
        for signed in report.false_receipts:
            node = stage.state.nodes.get(signed.signer_id)
            if node and not hop_rules.is_receipt_possible(signed, stage.config.model.stage_count):
                with contextlib.suppress(ProtocolError):  # the reporter may lack the signer's key
                    signed.verify(Receipt, node.public_key)
                    self._offenses.penalize_node(node.node_id, "it signed an impossible receipt")

    def refresh(self, status: StageStatus | None, excluded_ids: set[int]) -> None:
        """Resample for the next stage's status, unless that was done, and send each member its changed successors."""
        if status is self._receiver_status:
            return
        stage, self._receiver_status = self._stage, status
        if status is None:
            return
        receivers = {replica.contact.node_id: replica for replica in status.replicas if replica.condition == "working"}
        for node_id in list_unwired_ids(stage.state, self._offenses, receivers):
            del receivers[node_id]
        lifetime_s = WIRING_LIFETIME_STEPS * stage.state.step_interval_s
        capacities = _get_relative_capacities(status, receivers)
        sender_capacities = _get_relative_capacities(self._statuses.get(stage.stage_index), self._members)
        wiring = sample_wiring(
            self._sampled_ids,
            list(self._members),
            capacities,
            stage.config.pipeline.successor_count,
            (stage.now - self._sample_time) / lifetime_s,
            stage.random,
            self._offenses.list_failing_pairs("sending"),
            sender_capacities,
        )
        reachabilities = {node_id: replica.contact.reachability for node_id, replica in receivers.items()}
        reachabilities |= {node_id: member.contact.reachability for node_id, member in self._members.items()}
        self._sampled_ids = wiring
        if "relayed" in reachabilities.values():
            self._sampled_ids = swap_relayed_edges(wiring, reachabilities, stage.random)
            wiring = drop_relayed_edges(self._sampled_ids, reachabilities)
        previous, self._sample_time = self._successors, stage.now
        self._successors = {
            node_id: [receivers[r].contact for r in successors] for node_id, successors in wiring.items()
        }
        barred_ids = list_unwired_ids(
            stage.state, self._offenses, [n for n, member in self._members.items() if member.is_accepting]
        )
        barred_ids.update(node_id for node_id, member in self._members.items() if member.is_isolated)
        self._successors |= {node_id: [] for node_id in (excluded_ids | barred_ids) & self._successors.keys()}
        if stage.layout.is_first:  # it has no predecessors to unwire it
            self._successors |= {node_id: [] for node_id in stage.state.drain_end_steps if node_id in self._members}
        self._permit_steps = {node_id: self._permit_steps.get(node_id, 0) for node_id in self._successors}
        edges = {node_id: [item.node_id for item in contacts] for node_id, contacts in self._successors.items()}
        self._weigh_capacities(status, capacities)
        shares = compute_shares(edges, sender_capacities | capacities)
        self._shares = {node_id: self._shares.get(node_id, []) for node_id in self._successors}
        for node_id, contacts in self._successors.items():
            is_expiring = stage.state.step >= self._permit_steps[node_id] + PERMIT_LIFETIME_STEPS // 2
            if contacts != previous.get(node_id) or is_expiring or _has_changed(self._shares[node_id], shares[node_id]):
                self._shares[node_id] = shares[node_id]
                self.resend_successors(node_id)

    def _weigh_capacities(self, status: StageStatus, capacities: dict[int, float]) -> None:
        """A receiver can drop a microbatch in silence, or report it against its own successor. Both count."""
        stage, edges = self._stage, self._failures.list_pending_edges(status.hop_failures)
        nodes, offenses = stage.state.nodes, self._offenses
        pending = ((sender_id, nodes[receiver_id].account) for sender_id, receiver_id in edges)
        self.sending_weights = offenses.sender_deliveries.compute_weights(self._members, pending)
        self._throttled_ids &= capacities.keys()
        pending = ((receiver_id, nodes[sender_id].account) for sender_id, receiver_id in edges)
        weights = offenses.receiver_deliveries.compute_weights(capacities, pending)
        for replica in status.replicas:
            if (node_id := replica.contact.node_id) in capacities:
                capacities[node_id] *= (weight := min(weights[node_id], replica.sending_weight))
                self._report_weight(node_id, weight)

    def _report_weight(self, node_id: int, weight: float) -> None:
        if (weight < THROTTLED_WEIGHT) != (node_id in self._throttled_ids):
            self._throttled_ids ^= {node_id}
            self._stage.emit("weight_changed", receiver_id=node_id, weight=round(weight, 4))


def _has_changed(previous: list[float], shares: list[float]) -> bool:
    pairs = list(zip(previous, shares, strict=False))
    has_doubled = any(max(pair) > 2 * min(pair) for pair in pairs)
    return has_doubled or sum(abs(new - old) for old, new in pairs) / 2 > MAX_SHARE_CHANGE


def _get_relative_capacities(status: StageStatus | None, node_ids: Collection[int]) -> dict[int, float]:
    """Return each node's capacity over their mean. An unknown one counts as the median."""
    known = {item.contact.node_id: item.capacity for item in (status.replicas if status else ()) if item.capacity}
    median = statistics.median(known.values() or [1.0])
    capacities = {node_id: known.get(node_id, median) for node_id in node_ids}
    mean = statistics.fmean(capacities.values() or [1.0])
    return {node_id: capacity / mean for node_id, capacity in capacities.items()}


def list_unwired_ids(state: RunState, offenses: OffenseTracker, node_ids: Collection[int]) -> set[int]:
    """More penalties than MAX_BARRED_SHARE indicate false reports, and applying them all would stall the run.

    The suspension of an account follows from a verdict, so it always applies.
    """
    barred_ids = offenses.list_barred_ids((key for key in node_ids if key in state.nodes), "wire")
    suspended_ids = set(filter(state.is_suspended, barred_ids))
    max_count = int(MAX_BARRED_SHARE * (len(node_ids) - len(suspended_ids)))
    return suspended_ids.union(sorted(barred_ids - suspended_ids)[:max_count])
