"""Messages by which a worker learns whether it may leave with its copy of the latest saved step."""

from swarmpipe.protocol.peer_messages import Message


class RequestHandover(Message, frozen=True):
    """To the supervisor, which from then on counts no copy of this session. Reply: HandoverStatus."""


class HandoverStatus(Message, frozen=True):
    step: int
    is_copy_needed: bool  # The sender holds step, no referee does, and too few other hosts do.
    other_host_count: int  # of the replicas that hold step and have not asked to leave
