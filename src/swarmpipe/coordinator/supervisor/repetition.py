"""A stage's response to flags: the wait for repeated passes, and the one repetition of its round.

A flag abandons the rounds that depend on its node. They start again only after the entry RoundsRepeated, which no
flag of the same step follows. Flags therefore repeat a round at most once; journal/late-flags.md.
"""

from collections.abc import Collection, Mapping

from swarmpipe.coordinator.stage_context import StageContext, SubmittedUpdate
from swarmpipe.coordinator.supervisor.admission import NodeAdmission, admit_updates
from swarmpipe.coordinator.supervisor.round import Round
from swarmpipe.runlog.entries import StageRecord

SALVAGE_RATIO = 0.4  # Repeating backward passes takes this share of the time in which their hops were computed.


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
        updates = (update for member in stage.members.values() for update in member.submitted.values())
        dropped = [update for update in updates if update.refusal == "flagged_dependency"]
        has_unsubmitted_hops = self._expects_expiring_hops and not self._has_round_started
        if not (has_unsubmitted_hops or any(map(self._is_expiring, dropped))):
            return 0.0
        start_time = min(stage.now, scheduled_time) if self._flag_time is None else self._flag_time
        durations = (start_time - update.arrival_time for update in dropped)
        return start_time + SALVAGE_RATIO * max([stage.state.step_interval_s, *durations])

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
            if any(map(self._is_expiring, updates[len(kept.get(node_id, ())) :])):
                max_sequences[node_id] = admissions[node_id].resolved_sequence
        members = [self._stage.members[node_id] for node_id in admissions if node_id in max_sequences]
        return admit_updates(
            self._stage.state,
            self._stage.stage_index,
            members,
            lambda update: update.header.sequence > max_sequences[update.node_id],
        )

    def _is_expiring(self, update: SubmittedUpdate) -> bool:
        """Return whether the next step is the last that can admit the hops of update."""
        state = self._stage.state
        is_last_step = bool(state.pause_entry_count) or state.phase == "finishing"
        return is_last_step or update.header.version <= state.step - state.config.pipeline.max_staleness
