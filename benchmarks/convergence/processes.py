"""Runs one function in several forked processes that exchange keyed messages."""

import multiprocessing
import traceback
from collections.abc import Callable, Hashable, Sequence
from typing import Any

from swarmpipe.model.stage import configure_process


class Mailbox:
    def __init__(self, rank: int, queues: Sequence[Any]) -> None:
        self.rank = rank
        self.process_count = len(queues)
        self._queues = queues
        self._messages: dict[Hashable, Any] = {}

    def send_message(self, rank: int, key: Hashable, value: Any) -> None:
        if rank == self.rank:
            self._messages[key] = value
        else:
            self._queues[rank].put((key, value))

    def broadcast_message(self, key: Hashable, value: Any) -> None:
        for rank in range(self.process_count):
            self.send_message(rank, key, value)

    def receive_message(self, key: Hashable) -> Any:
        while key not in self._messages:
            self._messages.update([self._queues[self.rank].get()])
        return self._messages.pop(key)


def run_processes(train: Callable[[Mailbox], dict[str, Any] | None], process_count: int) -> dict[str, Any]:
    """Return the result of rank 0, or the first exception of any rank under the key "error"."""
    context = multiprocessing.get_context("fork")
    queues = [context.Queue() for _ in range(process_count)]
    results = context.SimpleQueue()

    def run_rank(rank: int) -> None:
        configure_process()
        try:
            result = train(Mailbox(rank, queues))
        except Exception as error:
            traceback.print_exc()
            result = {"error": repr(error)}
        if result is not None:
            results.put(result)

    processes = [context.Process(target=run_rank, args=(rank,)) for rank in range(process_count)]
    for process in processes:
        process.start()
    result: dict[str, Any] = results.get()
    for process in processes:
        process.kill()
        process.join()
    return result
