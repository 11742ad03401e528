"""A stage's response to flags: the wait for repeated passes, and the repetitions of its round.

Each flag abandons the rounds that depend on its node. They start again after the next entry RoundsRepeated, and keep
the contributions that are still valid; journal/flags-before-steps.md.
"""

import statistics
from collections.abc import Callable, Collection, Iterable, Mapping

from swarmpipe.coordinator.sessions import Member, SubmittedUpdate
from swarmpipe.coordinator.stage_environment import StageEnvironment
from swarmpipe.coordinator.supervisor.admission import NodeAdmission, admit_updates
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.runlog.entries import StageRecord

SALVAGE_RATIO = 0.4  # A stage waits for repeated passes at most this share of the time in which they were computed.
# Of a step's hops. Saving fewer is not worth that wait and new contributions, which take every stage most of a step.
MIN_SALVAGED_SHARE = 0.1


def count_hops(admitted: Mapping[int, Collection[SubmittedUpdate]]) -> int:
    return sum(len(update.header.batch_ids) for updates in admitted.values() for update in updates)


class Repetition:
    """Each saved step replaces it. record is that step's."""

    def __init__(
        self, stage: StageEnvironment, members: Mapping[int, Member], record: StageRecord | None = None
    ) -> None:
        self.first_round: Round | None = None  # A flag has abandoned it, and its repetition has not started.
        self._stage = stage
        self._members = members
        self._has_round_started = False
        self._flag_time: float | None = None  # of the first flag after the start of a round
        min_version = stage.state.step - 1 - stage.config.pipeline.max_staleness
        self._step_hop_count = sum(
            len(item.batch_ids) for work in (record.work if record else ()) for item in work.updates
        )
        hop_counts = [
            sum(len(update.batch_ids) for update in work.updates if update.version == min_version)
            for work in (record.work if record else ())
        ]
        self._usual_expiring_count = statistics.median_high(hop_counts or [0])  # of one replica's hops in a step

    @property
    def awaits_leader(self) -> bool:
        return self.first_round is not None and not self._stage.state.is_step_repeated

    def handle_round_started(self) -> None:
        self.first_round, self._has_round_started = None, True

    def handle_flags(self, scheduled_time: float) -> float:
        """Return until when the replicas may repeat the valid hops of dropped updates, if those would expire.

        It counts from the flag. After scheduled_time, only the first flag that follows a round's start moves it.
        """
        stage = self._stage
        if self._has_round_started and self._flag_time is None:
            self._flag_time = stage.now
        start_time = min(stage.now, scheduled_time) if self._flag_time is None else self._flag_time
        if not self._is_worth_salvaging(self._count_lost_hops()):
            return 0.0
        wait_s = max((self._estimate_salvage_s(member, start_time) for member in self._members.values()), default=0.0)
        return start_time + wait_s if wait_s else 0.0

    def reduce_admissions(self, admissions: dict[int, NodeAdmission]) -> dict[int, NodeAdmission]:
        """Keep the first round's valid contributions, which the aggregators have, unless it has lost most hops."""
        if (first := self.first_round) is None:
            return admissions
        admitted = {node_id: item.admitted for node_id, item in admissions.items()}
        kept = {key: items for key, items in first.admitted.items() if admitted.get(key, [])[: len(items)] == items}
        if 2 * count_hops(kept) <= count_hops(first.admitted):
            return admissions
        max_sequences = {node_id: updates[-1].header.sequence for node_id, updates in kept.items()}
        expiring = {
            node_id: [item for item in updates[len(kept.get(node_id, ())) :] if self._is_expiring(item.header.version)]
            for node_id, updates in admitted.items()
        }
        if self._is_worth_salvaging(count_hops(expiring)):
            max_sequences |= {key: admissions[key].resolved_sequence for key, updates in expiring.items() if updates}
        node_ids = [node_id for node_id in admissions if node_id in max_sequences]
        return self._admit_updates(node_ids, lambda update: update.header.sequence > max_sequences[update.node_id])

    def _admit_updates(
        self, node_ids: Iterable[int], is_blocked: Callable[[SubmittedUpdate], bool]
    ) -> dict[int, NodeAdmission]:
        stage = self._stage
        return admit_updates(stage.state, stage.stage_index, [self._members[key] for key in node_ids], is_blocked)

    def _is_worth_salvaging(self, hop_count: float) -> bool:
        return self._is_last_step() or hop_count > MIN_SALVAGED_SHARE * self._step_hop_count

    def _count_lost_hops(self) -> float:
        """Return the valid hops that expire unless the next round waits for them."""
        members = self._members.values()
        dropped_count = sum(len(self._list_arrival_times(member)) for member in members)
        if self._has_round_started or not members:
            return dropped_count
        # A replica also drops hops that it has not submitted, if one of them has crossed the flagged node.
        update_hop_count = self._step_hop_count / len(members) / self._stage.config.optimizer.local_steps
        dropped_share = 1 - (1 - 1 / len(members)) ** update_hop_count
        return max(dropped_count, dropped_share * self._usual_expiring_count * len(members))

    def _list_arrival_times(self, member: Member) -> list[float]:
        """Return the time of submission of each valid, expiring hop in the dropped updates of member."""
        return [
            update.arrival_time
            for update in member.submitted.values()
            if update.refusal == "flagged_dependency"
            for grant in update.grants
            if self._is_expiring(grant.version) and not self._stage.state.depends_on_flagged(grant.path)
        ]

    def _estimate_salvage_s(self, member: Member, start_time: float) -> float:
        """Return how long member needs to learn of the flag, repeat its expiring hops and submit them, or 0."""
        state, arrival_times = self._stage.state, self._list_arrival_times(member)
        # Before the cutoff, a replica also drops hops that it has not submitted.
        hop_count = max(len(arrival_times), 0 if self._has_round_started else self._usual_expiring_count)
        expected_s = hop_count * member.service_s + member.pipeline.link_s + member.pipeline.submit_margin_s
        age_s = start_time - min(arrival_times, default=start_time)
        return hop_count and min(expected_s, SALVAGE_RATIO * max(state.step_interval_s, age_s))

    def _is_expiring(self, version: int) -> bool:
        """Return whether the next step is the last that can admit a hop of this version."""
        state = self._stage.state
        return self._is_last_step() or version <= state.step - state.config.pipeline.max_staleness

    def _is_last_step(self) -> bool:
        return bool(self._stage.state.pause_entry_count) or self._stage.state.phase == "finishing"
