"""Measures which workers reach each other, while training stalls or any replica is isolated. sides.py evaluates it."""

from collections.abc import Mapping, Sequence

from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.sides import ProbeResult, group_replicas, select_side
from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.round_schedule import GRACE_S
from swarmpipe.protocol.session_messages import MAX_PROBED_PEERS, PeersReached, ProbePeers
from swarmpipe.runlog.entries import StageRecord
from swarmpipe.runlog.messages import ReplicaGroup, StageStatus

SURVEY_STEP_COUNT = 3  # step intervals without work in every stage, after which the workers probe their links
STALLED_STEP_COUNT = 24  # such intervals, after which a referee serves the saved step to any replica
PROBE_COUNTS = {0: 12, -1: 8, 1: 8}  # by stage offset; the remainder of MAX_PROBED_PEERS is drawn from all stages
RETAINED_FRACTION = 0.25  # of each count: peers that answered before, so that a small side stays connected
# While the run trains. It exceeds the transport's dial timeout, or a slow NAT traversal could keep a node isolated.
MIN_PROBE_TIMEOUT_S = 11.0


class LinkSurvey:
    def __init__(
        self, stage: StageEnvironment, members: Mapping[int, Member], statuses: Mapping[int, StageStatus]
    ) -> None:
        self.groups: list[ReplicaGroup] | None = None  # of the latest complete survey
        self._stage = stage
        self._members = members
        self._statuses = statuses
        self._requests: dict[Member, ProbePeers] = {}
        self._results: dict[int, ProbeResult] = {}  # by node id
        self._failed_ids: dict[Member, set[int]] = {}  # These peers are probed again only after all others of a stage.
        self._start_time = -float("inf")
        self._timeout_s = 0.0  # of the probes
        self._is_open = False
        self._start_step = -1  # the saved step at _start_time
        # The _start_step of groups. Heartbeats have reported it by now, so an early report gains a side no preference.
        self._surveyed_step = -1
        self._training_time = stage.now  # of the latest step with work in every stage
        self._training_interval_s = 0.0  # step_interval_s then; failed rounds inflate the current one

    def handle_step_saved(self, records: Sequence[StageRecord]) -> None:
        if all(record.has_work or not record.update_root for record in records):
            self._training_time, self._training_interval_s = self._stage.now, self._stage.state.step_interval_s

    def is_stalled(self, step_count: int = STALLED_STEP_COUNT) -> bool:
        interval_s = self._training_interval_s or self._stage.state.step_interval_s
        return self._stage.now > self._training_time + step_count * interval_s

    def advance_survey(self) -> bool:
        """Start or close a survey when that is due. Return whether groups has changed."""
        stage, previous_groups, step = self._stage, self.groups, self._stage.state.step
        # The first step with work is slow without any partition, since all connections open in it.
        is_stalled = step >= 0 and self.is_stalled(SURVEY_STEP_COUNT if step else STALLED_STEP_COUNT)
        elapsed_s, timeout_s = stage.now - self._start_time, stage.config.membership.heartbeat_timeout_s
        for member in self._members.values():
            if member.step == stage.state.step:  # A replica that lags accepts no work either.
                member.is_paused = not member.is_accepting
        is_complete = len(self._results) == len(self._requests)
        if stage.state.stop_reason or not (is_stalled or any(item.isolated_count for item in self._statuses.values())):
            self.groups, self._is_open = None, False
        elif self._is_open and elapsed_s >= (timeout_s if is_complete else self._timeout_s) + 2 * GRACE_S:
            self.groups, self._is_open, self._surveyed_step = group_replicas(self._results), False, self._start_step
        elif not self._is_open and (is_stalled or elapsed_s >= stage.state.step_interval_s):
            self._timeout_s = timeout_s if is_stalled else max(timeout_s, MIN_PROBE_TIMEOUT_S)
            self._send_requests()
        return self.groups is not previous_groups

    def handle_report(self, member: Member, report: PeersReached) -> None:
        if (request := self._requests.get(member)) and request.survey_id == report.survey_id:
            probed_ids = {contact.node_id for contact in request.contacts}
            reached_ids = probed_ids.intersection(report.node_ids)
            self._results[member.node_id] = ProbeResult(reached_ids, probed_ids - reached_ids)

    def list_isolated_ids(self) -> set[int]:
        """Return the replicas whose own reports are outside the selected side. It changes only if all stages report."""
        if self.groups is None:
            return set()
        statuses = [status for _, status in sorted(self._statuses.items()) if status.groups is not None]
        if len(statuses) < self._stage.config.model.stage_count:
            return {node_id for node_id, member in self._members.items() if member.is_isolated}
        side_ids, groups = select_side(statuses, self._surveyed_step), statuses[self._stage.stage_index].groups
        return {key for group in groups or () for key in group.member_ids} - side_ids if side_ids else set()

    def _send_requests(self) -> None:
        stage, survey_id = self._stage, self._stage.random.getrandbits(30)
        self._is_open, self._start_time, self._start_step = True, stage.now, stage.state.step
        rosters = {index: [item.contact for item in status.replicas] for index, status in self._statuses.items()}
        pools = [(rosters.get(stage.stage_index + offset, []), count) for offset, count in PROBE_COUNTS.items()]
        all_contacts = [contact for roster in rosters.values() for contact in roster]
        self._failed_ids = {member: self._failed_ids.get(member, set()) for member in self._members.values()}
        self._requests = {
            member: ProbePeers(survey_id, self._sample_peers(member, pools, all_contacts), self._timeout_s)
            for member in self._members.values()
        }
        self._results = {}
        for member, request in self._requests.items():
            stage.send(member.node_id, request)

    def _sample_peers(
        self, member: Member, pools: Sequence[tuple[list[Contact], int]], all_contacts: list[Contact]
    ) -> list[Contact]:
        """A member that has reached most of its peers keeps all of those, since each new one costs a connection."""
        generator, contacts = self._stage.random, []
        reached_ids, failed_ids = self._results.get(member.node_id, ProbeResult(set(), set()))
        retained_fraction = RETAINED_FRACTION if member.is_isolated or len(failed_ids) > len(reached_ids) else 1
        skipped_ids = self._failed_ids[member]
        skipped_ids |= failed_ids
        other_count = MAX_PROBED_PEERS - sum(PROBE_COUNTS.values())
        previous = self._requests[member].contacts[-other_count:] if member in self._requests else []
        others = [*previous, *generator.sample(all_contacts, min(len(all_contacts), other_count))]
        for pool, count in (*pools, (others, other_count)):
            retained = [contact for contact in pool if contact.node_id in reached_ids][: int(retained_fraction * count)]
            untried = [contact for contact in pool if contact.node_id not in skipped_ids]
            if len(untried) <= count:
                skipped_ids.difference_update(contact.node_id for contact in pool)
            sampled = (
                item for items in (untried, pool) for item in generator.sample(items, min(len(items), count + 1))
            )
            contacts += [item for item in dict.fromkeys([*retained, *sampled]) if item.node_id != member.node_id][
                :count
            ]
        return list(dict.fromkeys(contacts))
