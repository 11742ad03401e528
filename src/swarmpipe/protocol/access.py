"""Which holders of a certificate the log has excluded."""

from swarmpipe.protocol.peer_messages import Message


class AccessList(Message, frozen=True):
    """From a coordinator to a worker or a relay, which have no log. The one with the highest entry_count applies."""

    entry_count: int = 0
    excluded_ids: bytes = b""  # the packed ids of all flagged and revoked workers
    key_generations: dict[int, int] = {}  # by the id of a lab node: the lowest that is accepted
    kept_keys: dict[int, bytes] = {}  # by the id of a lab node: the public key that is accepted below that generation
