"""Tells a leaving replica whether the latest saved step has enough other copies."""

import asyncio
import weakref
from collections.abc import Collection

from swarmpipe.config.membership import MIN_HOLDER_COUNT
from swarmpipe.coordinator.referee_routes import RefereeRoutes
from swarmpipe.coordinator.stage_context import Member, StageContext
from swarmpipe.coordinator.supervisor.holders import count_hosts
from swarmpipe.protocol.handover_messages import HandoverStatus
from swarmpipe.runlog.messages import ListSteps
from swarmpipe.runlog.referees import VERIFICATION_TIMEOUT_S, RefereeMonitor
from swarmpipe.runtime.errors import UnavailableError

REFEREE_TIMEOUT_S = 3.0  # below the timeout of the worker's call


def _list_proven_ids(stage: StageContext) -> set[int]:
    return {holder.node_id for holder in stage.state.stages[stage.stage_index].holders}


def list_holders(stage: StageContext) -> Collection[Member]:
    """A heartbeat lags the commit, so the log's holders count before theirs has confirmed the step."""
    state, proven_ids = stage.state, _list_proven_ids(stage)
    return [item for item in stage.members.values() if item.step >= state.step - (item.node_id in proven_ids)]


class HandoverService:
    def __init__(self, routes: RefereeRoutes, monitor: RefereeMonitor) -> None:
        self._routes = routes
        self._monitor = monitor
        self._queries = weakref.WeakValueDictionary[ListSteps, asyncio.Task[bool]]()  # shared by concurrent requests

    async def handle_request(self, stage: StageContext, node_id: int) -> HandoverStatus:
        """After the end of the run every worker leaves, so only a referee's copy counts.

        The leader has verified that copy, unless the finish was forced.
        """
        if (member := stage.members.get(node_id)) is None:
            raise UnavailableError(f"node {node_id} has no session with this supervisor")
        member.is_leaving, step, holders = True, stage.state.step, list_holders(stage)
        is_finished = stage.state.phase == "finished"
        host_count = count_hosts(item for item in holders if not (is_finished or item.is_leaving or item.is_silent))
        # A replica may hold the step although its heartbeat lags by one, or it is still loading its files.
        may_hold = member.step >= step - 1 or node_id in _list_proven_ids(stage)
        is_needed = step > 0 and may_hold and host_count < MIN_HOLDER_COUNT
        is_needed &= stage.state.is_finish_forced or not is_finished
        if is_needed and await self._is_held_by_referee(ListSteps(step, step, stage.stage_index, "changed")):
            is_needed = stage.state.step > step
        return HandoverStatus(step, is_needed, host_count)

    async def _is_held_by_referee(self, request: ListSteps) -> bool:
        if (task := self._queries.get(request)) is None or task.done():
            query = self._routes.is_held_by_any(self._monitor.referees, request, VERIFICATION_TIMEOUT_S)
            self._queries[request] = task = asyncio.create_task(query)
        await asyncio.wait([task], timeout=REFEREE_TIMEOUT_S)
        return task.done() and task.result()
