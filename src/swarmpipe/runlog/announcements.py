"""What the lab's processes send each other unasked, so that following the log takes no request. Any may be lost."""

from swarmpipe.protocol.log_position import LogPosition
from swarmpipe.protocol.peer_messages import Message


class RecordAnnounced(Message, frozen=True):
    """From a supervisor to every process that follows the log: an encoded StageRecord that the next step may name."""

    data: bytes


class EntryAnnounced(Message, frozen=True):
    """From the leader to the supervisor hosts and the referees: the entry after position, which the store has."""

    position: LogPosition
    data: bytes
