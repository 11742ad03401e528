"""The state of a microbatch between its arrival at a replica and the return of its gradient."""

import time
from dataclasses import dataclass, field

from swarmpipe.protocol.contact import Contact
from swarmpipe.protocol.peer_messages import Abort, Backward
from swarmpipe.protocol.work import Ticket
from swarmpipe.runtime.tasks import Notifier
from swarmpipe.worker.compute import JobTimes
from swarmpipe.worker.work_items import Hop


@dataclass(eq=False)
class OpenHop:
    hop: Hop
    ticket: Ticket
    return_contacts: list[Contact]  # the predecessor, then its predecessor; empty on the first stage
    start_time: float = field(default_factory=time.monotonic)
    is_lost: bool = False  # a node failed, as opposed to the gradient being stale or not needed
    is_queued: bool = True  # it occupies a slot until it is sent on
    queue_s: float = 0.0
    service_s: float = 0.0
    cpu_s: float = 0.0  # of this replica's passes
    successor_ids: list[int] = field(default_factory=list)
    gradient: Backward | None = None
    orphan: Backward | None = None  # a gradient from two stages on, whose own predecessor failed
    abort: Abort | None = None
    changes: Notifier = field(default_factory=Notifier)

    def add_pass(self, times: JobTimes) -> None:
        """Waiting for a shared core counts as queueing: more microbatches in flight would only lengthen it."""
        self.queue_s += times.queue_s + max(0.0, times.run_s - times.cpu_s)
        self.cpu_s += times.cpu_s
