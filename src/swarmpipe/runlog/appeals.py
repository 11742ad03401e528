"""A volunteer's request for a review, and the operator's answer. This is a stored format."""

from collections.abc import Mapping

import msgspec

MAX_APPEAL_LENGTH = 2000  # characters of a message or an answer
OVERTURN_ANSWER = "The flag was overturned. The pending credit is restored, and `swarmpipe join` works again."


class Appeal(msgspec.Struct, frozen=True):
    """RunState.appeals holds each node's latest one. A node has at most one open, which bounds the log's growth."""

    node_id: int
    message: str  # the volunteer's text: escape it before display
    unix_time: float
    step: int
    flag_reason: str  # "" if the node was not flagged
    answer: str = ""  # "" while the appeal is open
    command_id: bytes = b""  # A delayed copy of that command does not file it again after its answer.


def find_answer_rejection(appeals: Mapping[int, Appeal], node_id: int, answer: str) -> str:
    """Return why the operator may not give this answer, or "". Repeating the same answer is harmless."""
    if not 0 < len(answer) <= MAX_APPEAL_LENGTH:
        return f"the answer has {len(answer)} characters; expected 1 to {MAX_APPEAL_LENGTH}"
    if node_id not in appeals or appeals[node_id].answer not in ("", answer):
        return f"node {node_id} has no open appeal; `swarmpipe admin appeals` lists them"
    return ""
