"""The round of a rollback or of initial_weights: replicas store given weights, and prove it as for any step."""

import msgspec

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.sessions import Member
from swarmpipe.coordinator.supervisor.holders import HolderTally, count_hosts
from swarmpipe.coordinator.supervisor.round import Round, Storing
from swarmpipe.coordinator.supervisor.round_plan import SLOW_LINK_RATE
from swarmpipe.protocol.hosts import select_independent
from swarmpipe.protocol.referee_messages import Candidate
from swarmpipe.protocol.session_messages import RestoreWeights
from swarmpipe.runlog.entries import AuditOutcomes, StageRecord, TileRecord

# Replicas that lack the step and may download it before the commit. The others then download it from these, which
# bounds the lab's upload.
SEED_COUNT = 8


class RollbackRound(Round):
    """It admits no update, and its record names no optimizer state. A replica needs no earlier step to take part."""

    def resend_documents(self, node_id: int) -> None:
        if node_id in self.replicas:
            request = RestoreWeights(self.round_id, self.step, self._weights_root, node_id in self._seed_ids)
            self.stage.send(node_id, request)

    def create_record(self, audits: AuditOutcomes) -> StageRecord:
        tiles = [TileRecord()] * len(self.stage.layout.tiles)
        return msgspec.structs.replace(super().create_record(audits), tiles=tiles)

    def describe_wait(self) -> str:
        if (host_count := count_hosts(self._list_usable_replicas())) >= MIN_HOLDER_COUNT:
            return super().describe_wait()
        return f"only {host_count} hosts have the disk space for step {self.step}, and a save needs {MIN_HOLDER_COUNT}"

    def _advance_storing(self, phase: Storing) -> None:
        for node_id in self._select_seeds(usable := self._list_usable_replicas()):
            self.resend_documents(node_id)
        if count_hosts(usable) < MIN_HOLDER_COUNT:
            others = (member for node_id, member in self._members.items() if node_id not in self.replicas)
            joiners = [member for member in others if member.is_reachable and not member.is_audit_only]
            if count_hosts([*usable, *joiners]) >= MIN_HOLDER_COUNT:
                return self._fail_round(f"step {self.step} needs the replicas that have joined since its round began")
        return super()._advance_storing(phase)

    def _start_phases(self, expected_s: float) -> None:
        stage = self.stage
        self._weights_root = stage.state.imposed_roots[stage.stage_index]
        self._timeout_s += SEED_COUNT * 4 * stage.layout.parameter_count / SLOW_LINK_RATE  # they may share one source
        rate, source_step = stage.state.next_learning_rate, stage.state.rollback.step if stage.state.rollback else 0
        candidate = Candidate(stage.stage_index, self.step, rate, b"", self._weights_root, source_step)
        tally = HolderTally(stage, self._offenses, self.round_id, 0, self.replicas, candidate)
        self.phase = Storing(tally, stage.now + self._timeout_s)
        self._seed_ids: set[int] = set()
        self._select_seeds(list(self.replicas.values()))
        for node_id in self.replicas:
            self.resend_documents(node_id)

    def _select_seeds(self, usable: list[Member]) -> list[int]:
        """Keep SEED_COUNT seeds among usable, on different hosts if possible. Return the new ones."""
        seeds = [member for member in usable if member.node_id in self._seed_ids]
        if len(seeds) >= min(SEED_COUNT, len(usable)):
            return []
        members = [*seeds, *self.stage.random.sample(usable, len(usable))]
        one_per_host = select_independent(members, lambda member: member.host_key, SEED_COUNT)
        selected = list(dict.fromkeys([*seeds, *one_per_host, *members]))[:SEED_COUNT]
        self._seed_ids.update(new_ids := [member.node_id for member in selected if member not in seeds])
        return new_ids

    def _list_usable_replicas(self) -> list[Member]:
        """Omit those whose disks have refused the weights, until they have stored them."""
        awaited_ids = self.phase.tally.awaited_ids if isinstance(self.phase, Storing) else self.replicas.keys()
        return [member for node_id, member in self.replicas.items() if node_id in awaited_ids]
