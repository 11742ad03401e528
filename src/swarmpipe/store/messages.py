"""Messages to a store node, and from the lab's other processes to a coordinator's gateway."""

import sys
from typing import NamedTuple

from swarmpipe.protocol.peer_messages import Message
from swarmpipe.runtime.timeouts import REQUEST_TIMEOUT_S

MIN_BYTES_PER_S = 32 << 10  # A slower transfer times out.
SMALL_OBJECT_BYTES = 32 << 10  # A larger object is sent only after the requester has learned its size.
DAMAGE_REPORT_S = 15.0  # for which damage in a bucket is reported, since another coordinator may put its repair
PAGE_KEY_COUNT = 1000
MAX_TRANSFER_COUNT = 8  # of large objects at a time, which bounds the memory of both ends


def compute_timeout_s(byte_count: int) -> float:
    return REQUEST_TIMEOUT_S + byte_count / MIN_BYTES_PER_S


def is_present(version: int) -> bool:
    """A key's version starts at 0. A put raises it to an odd number and a delete to an even one; the highest wins."""
    return version % 2 == 1


class Cursor(NamedTuple):
    """A row of a node's table of changes. The tag is random, so an old image of that node never regains the row."""

    sequence: int = 0
    tag: int = 0


class WriteObject(Message, frozen=True):
    """Reply: the key's version on that node, once it is durable and at least this one."""

    key: str
    version: int
    data: bytes


class ReadObject(Message, frozen=True):
    """Reply: ObjectCopy."""

    key: str
    max_bytes: int = SMALL_OBJECT_BYTES
    needs_vote: bool = True  # A node that has not caught up refuses.


class ObjectCopy(Message, frozen=True):
    version: int
    byte_count: int = 0
    data: bytes | None = None  # None if the object is absent, damaged or above max_bytes
    read_error: str = ""  # why the file could not be read, if that does not show that it is damaged


class ListObjects(Message, frozen=True):
    """Reply: the first PAGE_KEY_COUNT keys that are present on that node."""

    prefix: str
    start_after: str


class GetVersions(Message, frozen=True):
    """Reply: the version of each key."""

    keys: list[str]


class ListChanges(Message, frozen=True):
    """From one store node to another. Reply: ChangePage."""

    cursor: Cursor  # The sender has applied the receiver's changes up to this one.
    lost_cursor: Cursor | None  # the receiver's cursor, if the sender's disk lacks that row


class ChangePage(Message, frozen=True):
    changes: list[tuple[str, int]]  # at most PAGE_KEY_COUNT keys with their versions
    end: Cursor
    requester_cursor: Cursor  # This node has applied the requester's changes up to this one.
    is_complete: bool


class ListDamagedKeys(Message, frozen=True):
    """To a coordinator. Reply: up to PAGE_KEY_COUNT keys of steps in which its reads have found damage."""


class GetReleaseFault(Message, frozen=True):
    """To the leader. Reply: why it cannot delete what the store no longer needs, or ""."""


class GetStateFault(Message, frozen=True):
    """To the leader. Reply: why it cannot put the run's state in the store, or ""."""


class GetStoreFault(Message, frozen=True):
    """Reply: why that node does not hold a full copy, or ""."""


class PutObject(Message, frozen=True):
    """To a gateway. Reply: None."""

    key: str
    data: bytes


class GetObject(Message, frozen=True):
    """To a gateway. Reply: ObjectCopy, or the message of a DamagedObjectError."""

    key: str
    max_bytes: int = SMALL_OBJECT_BYTES


class GetByteCount(Message, frozen=True):
    """To a gateway. Reply: the result of Store.get_byte_count."""

    key: str


class ListKeys(Message, frozen=True):
    """To a gateway. Reply: the first limit keys, and at most GATEWAY_KEY_COUNT."""

    prefix: str
    start_after: str
    limit: int = sys.maxsize
