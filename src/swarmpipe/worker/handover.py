"""Keeps a leaving worker online while the latest saved step has too few other copies."""

import asyncio
import time
from collections.abc import Callable

from swarmpipe.protocol.handover_messages import HandoverStatus, RequestHandover
from swarmpipe.runtime.errors import UnavailableError
from swarmpipe.worker.session import Session

POLL_INTERVAL_S = 0.25
UNCONFIRMED_WARNING = "the lab did not confirm another copy of the latest step"


class Handover:
    def __init__(self) -> None:
        self.warning = ""  # why the run needs this worker's directory, while it does
        self.answer_time = 0.0  # of the supervisor's latest answer

    async def wait_for_copies(self, session: Session, get_deadline: Callable[[], float]) -> None:
        """Ask at least once."""
        status = None
        while True:
            try:
                status = await session.call(RequestHandover(), HandoverStatus)
            except UnavailableError:
                if status is None:  # Without a supervisor, no peer or referee learns of this copy.
                    self.warning = UNCONFIRMED_WARNING
                    return
            else:
                self.warning, self.answer_time = _describe_status(status), time.monotonic()
                if not status.is_copy_needed:
                    return
            if time.monotonic() >= get_deadline():
                return
            await asyncio.sleep(POLL_INTERVAL_S)


def _describe_status(status: HandoverStatus) -> str:
    if not status.is_copy_needed:
        return ""
    if status.other_host_count:
        return f"the lab has no copy of step {status.step}, and only {status.other_host_count} other machines keep one"
    return f"the lab has no copy of step {status.step}, so this machine may have the last copy"
