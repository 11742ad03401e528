"""What a replica does about the peers that sent it an invalid message. No I/O and no clock."""

from dataclasses import dataclass

from swarmpipe.protocol.session_messages import MAX_REPORTED_NEIGHBOURS
from swarmpipe.protocol.signing import Signed

REFUSAL_STEPS = 4  # after the first invalid message; it doubles with each later step that has one
MAX_DOUBLING_COUNT = 8


@dataclass
class Offender:
    message_count: int = 0
    step_count: int = 0  # the steps with an invalid message
    latest_step: int | None = None
    until_step: int = 0


class Rejections:
    """Only a signature proves a message to the supervisor, so its receiver also refuses the sender by itself."""

    def __init__(self) -> None:
        self._offenders: dict[int, Offender] = {}
        self._receipts: dict[int, Signed] = {}  # by signer id, until the next report

    def add_rejection(self, sender_id: int, step: int) -> int:
        """Return the number of the sender's invalid messages."""
        offender = self._offenders.setdefault(sender_id, Offender())
        offender.message_count += 1
        if offender.latest_step != step:
            offender.until_step = step + (REFUSAL_STEPS << min(offender.step_count, MAX_DOUBLING_COUNT))
            offender.latest_step, offender.step_count = step, offender.step_count + 1
        return offender.message_count

    def add_false_receipt(self, receipt: Signed) -> None:
        self._receipts[receipt.signer_id] = receipt

    def is_refused(self, sender_id: int, step: int) -> bool:
        return sender_id in self._offenders and step < self._offenders[sender_id].until_step

    def take_false_receipts(self) -> list[Signed]:
        receipts, self._receipts = list(self._receipts.values()), {}
        return receipts[:MAX_REPORTED_NEIGHBOURS]
