"""Answers GetRunView inside a coordinator that the testbed started."""

import functools

import msgspec

from swarmpipe.coordinator.process import Coordinator
from swarmpipe.runlog.decoding import decode_entry
from swarmpipe.runlog.entries import StepSaved
from swarmpipe.runlog.messages import StageStatus
from swarmpipe.testbed.history import get_true_time
from swarmpipe.testbed.node.run_view import INVITE_ACCOUNT, GetRunView, RunView


class RunViewService:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._step_zero_time: float | None = None
        self._searched_count = 0
        self._working_counts: dict[int, tuple[StageStatus, int]] = {}  # by stage, with the status that was counted
        # Up to 1,000 launchers ask at the same moment, and the details cost milliseconds with 4,000 workers.
        self._get_details = functools.lru_cache(maxsize=1)(self._create_details)

    async def register_handler(self, coordinator: Coordinator) -> None:
        coordinator.endpoint.register(GetRunView, self._handle_request, ["admin"])

    def _handle_request(self, _: object, request: GetRunView) -> RunView:
        state, statuses = self._coordinator.state, self._coordinator.stage_statuses
        while self._step_zero_time is None and state.step >= 0:
            entry = decode_entry(self._coordinator.replica.archive.read_entries(self._searched_count, 1)[0])
            self._step_zero_time = entry.unix_time if isinstance(entry, StepSaved) else None
            self._searched_count += 1
        last_status = statuses.get(state.config.model.stage_count - 1)
        return msgspec.structs.replace(
            self._get_details(state.entry_count, request) if request.with_details else RunView(state.entry_count),
            has_invite=any(invite.account == INVITE_ACCOUNT for invite in state.invites.values()),
            leader_index=state.leader_index,
            step=state.step,
            step_zero_age_s=None if self._step_zero_time is None else get_true_time() - self._step_zero_time,
            token_count=state.token_count,
            working_count=sum(map(self._count_working, statuses.values())),
            training_loss=last_status.training_loss if last_status else 0.0,
            heldout_losses=[point.loss for point in state.progress.losses],
            pause_reasons=self._coordinator.get_pause_reasons(),
            is_finished=state.phase == "finished",
            is_stopped=bool(state.stop_reason),
            flags={state.nodes[node_id].account: flag.reason for node_id, flag in state.flags.items()},
        )

    def _count_working(self, status: StageStatus) -> int:
        counted_status, count = self._working_counts.get(status.stage_index, (None, 0))
        if counted_status is not status:
            count = sum(replica.condition == "working" for replica in status.replicas)
            self._working_counts[status.stage_index] = status, count
        return count

    def _create_details(self, entry_count: int, request: GetRunView) -> RunView:
        state = self._coordinator.state
        node_ids = [n for name in request.names or () for n in state.accounts.get_account(name).node_ids]
        if request.names is None or request.stage_index is not None:
            node_ids += [n.node_id for n in state.nodes.values() if request.stage_index in (None, n.stage_index)]
        nodes = {node_id: state.nodes[node_id] for node_id in sorted(node_ids)}
        holder_ids = {holder.node_id for stage in state.stages for holder in stage.holders}
        return RunView(
            entry_count,
            node_ids={node.account: node.node_id for node in nodes.values()},
            stage_indices={node.account: node.stage_index for node in nodes.values()},
            holder_names={nodes[node_id].account for node_id in holder_ids & nodes.keys()},
            histories=[stage.history for stage in state.stages],
        )
