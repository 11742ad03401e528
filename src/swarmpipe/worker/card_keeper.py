"""Moves a worker's trainer between its GPU and the CPU."""

import asyncio
from collections.abc import Callable

from swarmpipe.model.gpu.card import Card
from swarmpipe.model.gpu.driver import DeviceError, DeviceMemoryError
from swarmpipe.runtime.errors import UserError
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.worker.compute import Urgency
from swarmpipe.worker.replica import Replica

POLL_INTERVAL_S = 0.5  # of a paused replica's open work


class CardKeeper:
    """A trainer is on the card unless that has failed or the volunteer has paused, and so may want its memory."""

    def __init__(self, card: Card, drain_worker: Callable[[UserError], None]) -> None:
        self.status = ""  # for the volunteer
        self._card = card
        self._drain_worker = drain_worker
        self._replica: Replica | None = None
        self._is_paused = False
        self._changes, loop = Notifier(), asyncio.get_running_loop()
        card.device.on_failure = lambda _: loop.call_soon_threadsafe(self._changes.notify)

    def follow_replica(self, replica: Replica | None, is_paused: bool) -> None:
        self._replica, self._is_paused = replica, is_paused
        self._changes.notify()

    async def run(self) -> None:
        card = self._card
        while True:
            if not (replica := self._replica):
                await self._changes.wait_until(lambda: self._replica)
            elif card.device.failure:
                await self._handle_failure(replica, card.device.failure)
                return
            elif card.trainer is not replica.trainer and not (self._is_paused or replica.is_audit_only):
                await self._move_trainer(replica, replica.trainer.enter_card, card)
            elif card.trainer and (card.trainer is not replica.trainer or self._has_paused(replica)):
                await self._move_trainer(replica, card.evict_trainer)
            else:
                await self._changes.wait(POLL_INTERVAL_S if card.trainer and self._is_paused else None)

    def _has_paused(self, replica: Replica) -> bool:
        return self._is_paused and not replica.has_unsubmitted_work

    async def _handle_failure(self, replica: Replica, error: DeviceError) -> None:
        """If the card lacks memory, its owner probably needs the machine, so the worker also drains."""
        replica.context.events.emit("gpu_failed", reason=str(error))
        self.status = f"{error}, so this worker now uses the CPU"
        if isinstance(error, DeviceMemoryError):
            self._drain_worker(UserError(f"{error}; free its memory and join again, or join with --device cpu"))
        await self._move_trainer(replica, self._card.evict_trainer)

    async def _move_trainer(self, replica: Replica, function: Callable[..., None], *arguments: Card) -> None:
        replica.base_step = -1  # It takes no hops meanwhile.
        replica.refresh_acceptance()
        await replica.compute.run(Urgency.UPDATE, "update", function, *arguments)
        replica.base_step = -1  # It loads its weights again, even if an earlier job has just done so.
        replica.context.changes.notify()
