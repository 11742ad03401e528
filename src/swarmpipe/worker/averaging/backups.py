"""Backups of optimizer states, which may take several steps and therefore outlast their rounds."""

import asyncio
from collections.abc import Collection

from swarmpipe.protocol.blobs import Blob
from swarmpipe.protocol.peer_messages import BackUpState
from swarmpipe.protocol.session_messages import ROOT_PREFIX_SIZE, RoundPlan
from swarmpipe.runtime.errors import ProtocolError, UnavailableError
from swarmpipe.transport.endpoint import Priority
from swarmpipe.worker.averaging.sender import Phase, TileSender, Transfer
from swarmpipe.worker.context import ReplicaContext

MAX_ROUND_COUNT = 16  # for which a planned backup may take


class BackupPermits:
    """Admits one state for each tile that a recent plan names, which bounds the disk that a peer can fill."""

    def __init__(self) -> None:
        self._sender_ids: dict[bytes, dict[int, int | None]] = {}  # by round id and tile index; None once it is used

    def has_round(self, round_id: bytes) -> bool:
        return round_id in self._sender_ids

    def add_plan(self, plan: RoundPlan, node_id: int) -> None:
        self._sender_ids[plan.round_id] = {
            index: duty.aggregator_id for index, duty in enumerate(plan.tiles) if duty.backup_id == node_id
        }
        if len(self._sender_ids) > MAX_ROUND_COUNT:
            del self._sender_ids[next(iter(self._sender_ids))]

    def admit_backup(self, round_id: bytes, sender_id: int, tile_index: int) -> None:
        sender_ids = self._sender_ids[round_id]
        if tile_index not in sender_ids:
            raise ProtocolError(f"the plan names another backup holder for tile {tile_index}")
        if sender_ids[tile_index] is None:
            raise UnavailableError(f"the state of tile {tile_index} has already arrived")
        if sender_ids[tile_index] != sender_id:
            raise ProtocolError(f"node {sender_id} does not aggregate tile {tile_index}")
        sender_ids[tile_index] = None


class BackupSender:
    """A backup yields to publications, screens and later rounds, which are on a step's critical path."""

    def __init__(self, context: ReplicaContext) -> None:
        self._context = context
        self._tasks: dict[asyncio.Task[None], bytes] = {}  # the root of each one's state

    def start_backup(self, sender: TileSender, plan: RoundPlan, tile_index: int, state: Blob) -> None:
        if not (duty := plan.tiles[tile_index]).backup_id:
            return

        async def create_backup(_: int) -> BackUpState:
            return BackUpState(plan.round_id, tile_index, bytes(state.chunks[0]))

        context, interval_s = self._context, self._context.view.step_interval_s
        transfer = Transfer(
            contact=next(contact for contact in plan.replicas if contact.node_id == duty.backup_id),
            phase=Phase.BACK_UP,
            peer_count=1,
            message_count=1,
            mean_message_bytes=state.byte_count,
            create_message=create_backup,
            priority=Priority.TENSOR if duty.is_backup_required else Priority.IDLE,
            # By the next step's end, an optional backup is obsolete.
            timeout_s=MAX_ROUND_COUNT * interval_s + plan.schedule.timeout_s if duty.is_backup_required else interval_s,
        )
        task = context.tasks.spawn(sender.send(transfer))
        self._tasks[task] = state.root
        task.add_done_callback(self._tasks.pop)

    def cancel_obsolete(self, retained_prefixes: Collection[bytes]) -> None:
        for task, root in self._tasks.items():
            if root[:ROOT_PREFIX_SIZE] not in retained_prefixes:
                task.cancel()
