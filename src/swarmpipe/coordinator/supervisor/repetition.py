"""A stage's response to flags: the wait for repeated passes, and the one repetition of its round.

A flag abandons the rounds that depend on its node. They start again only after the entry RoundsRepeated, which no
flag of the same step follows. Flags therefore repeat a round at most once; journal/late-flags.md.
"""

from collections.abc import Collection, Mapping

from swarmpipe.coordinator.stage_context import Member, StageContext, SubmittedUpdate
from swarmpipe.coordinator.supervisor.admission import NodeAdmission, admit_updates
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.runlog.entries import StageRecord

SALVAGE_RATIO = 0.4  # A stage waits for repeated passes at most this share of the time in which they were computed.


def count_hops(admitted: Mapping[int, Collection[SubmittedUpdate]]) -> int:
    return sum(len(update.header.batch_ids) for updates in admitted.values() for update in updates)


class Repetition:
    """Each saved step replaces it. record is that step's."""

    def __init__(self, stage: StageContext, record: StageRecord | None = None) -> None:
        self.first_round: Round | None = None  # A flag has abandoned it, and its repetition has not started.
        self._stage = stage
        self._has_round_started = False
        self._flag_time: float | None = None  # of the first flag after the start of a round
        min_version = stage.state.step - 1 - stage.config.pipeline.max_staleness
        versions = (update.version for work in (record.work if record else ()) for update in work.updates)
        self._expects_expiring_hops = min_version in versions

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
        if self._expects_expiring_hops and not self._has_round_started:  # Some of them are not submitted yet.
            return start_time + SALVAGE_RATIO * stage.state.step_interval_s
        wait_s = max((self._estimate_salvage_s(member, start_time) for member in stage.members.values()), default=0.0)
        return start_time + wait_s if wait_s else 0.0

    def subtract_updates(self, admissions: dict[int, NodeAdmission]) -> dict[int, NodeAdmission]:
        """Reduce a cutoff's admissions to the first round's valid contributions, which the aggregators still have.

        Other contributions enter only if they would expire, or if the first round has lost most of its hops.
        """
        if (first := self.first_round) is None:
            return admissions
        admitted = {node_id: item.admitted for node_id, item in admissions.items()}
        kept = {key: items for key, items in first.admitted.items() if admitted.get(key, [])[: len(items)] == items}
        if 2 * count_hops(kept) <= count_hops(first.admitted):
            return admissions
        max_sequences = {node_id: updates[-1].header.sequence for node_id, updates in kept.items()}
        for node_id, updates in admitted.items():
            if any(self._is_expiring(update.header.version) for update in updates[len(kept.get(node_id, ())) :]):
                max_sequences[node_id] = admissions[node_id].resolved_sequence
        members = [self._stage.members[node_id] for node_id in admissions if node_id in max_sequences]
        return admit_updates(
            self._stage.state,
            self._stage.stage_index,
            members,
            lambda update: update.header.sequence > max_sequences[update.node_id],
        )

    def _estimate_salvage_s(self, member: Member, start_time: float) -> float:
        """Return how long member needs to learn of the flag, repeat its expiring hops and submit them, or 0."""
        state = self._stage.state
        arrival_times = [
            update.arrival_time
            for update in member.submitted.values()
            if update.refusal == "flagged_dependency"
            for grant in update.grants
            if self._is_expiring(grant.version) and not state.depends_on_flagged(grant.path)
        ]
        if not arrival_times:
            return 0.0
        expected_s = len(arrival_times) * member.service_s + 2 * member.pipeline.submit_margin_s
        return min(expected_s, SALVAGE_RATIO * max(state.step_interval_s, start_time - min(arrival_times)))

    def _is_expiring(self, version: int) -> bool:
        """Return whether the next step is the last that can admit a hop of this version."""
        state = self._stage.state
        is_last_step = bool(state.pause_entry_count) or state.phase == "finishing"
        return is_last_step or version <= state.step - state.config.pipeline.max_staleness
