"""A volunteer's request for a review, and the operator's answer. This is a stored format."""

import msgspec

MAX_APPEAL_LENGTH = 2000  # characters of a message or an answer


class Appeal(msgspec.Struct, frozen=True):
    """RunState.appeals holds each node's latest one. A node has at most one open, which bounds the log's growth."""

    node_id: int
    message: str  # the volunteer's text: escape it before display
    unix_time: float
    step: int
    flag_reason: str  # "" if the node was not flagged
    answer: str = ""  # "" while the appeal is open
